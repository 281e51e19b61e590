"""The lookups of `names`, for aiohttp. It is a file of its own since phones and the front need not import that."""

import socket

from aiohttp.abc import AbstractResolver, ResolveResult

from draftcell.net.names import addresses


class Resolver(AbstractResolver):
    async def resolve(self, host: str, port: int = 0, family: int = socket.AF_UNSPEC) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=address,
                port=port,
                family=socket.AF_INET6 if ":" in address else socket.AF_INET,
                proto=socket.IPPROTO_TCP,
                flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
            )
            for address in await addresses(host)
        ]

    async def close(self) -> None:
        pass
