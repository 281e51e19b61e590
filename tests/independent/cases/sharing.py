"""Where text goes and who shares it: the pool, the cache, a gateway's conversations, and seats for staff."""

import asyncio
import contextlib
import secrets
import signal
import time
from pathlib import Path

from ..calls import MARK, call
from ..record import RESUME
from ..target import reply
from .case import holders, post

PREFILLED = "draftcell_prefilled_tokens_total"


def in_memory(server, mark):
    for process in server.family():
        with Path(f"/proc/{process.pid}/mem").open("rb", 0) as memory:
            for line in Path(f"/proc/{process.pid}/maps").read_text().splitlines():
                low, high = (int(each, 16) for each in line.split()[0].split("-"))
                with contextlib.suppress(OSError):
                    if " rw" in line and memory.seek(low) and mark.encode() in memory.read(high - low):
                        return True
    return False


async def travel(case):
    """A crowded cell, and three servers that are neither its standbys nor its reserve."""
    for lend in False, True:
        async with case.fleet(7, lend=lend, cache_tokens=400_000, settings={"model": {"max_batch": 4}}) as fleet:
            mark = secrets.token_hex(12)

            async def ride(fleet=fleet, mark=mark):
                async with call(fleet) as link:
                    await link.ask([f"{mark} {secrets.token_hex(300)}", 1, 100])

            await asyncio.sleep(3)
            await asyncio.gather(*(ride() for _ in range(60)))
            case.expect(f"disks, with lend {lend}", holders(fleet, mark)[:3], ["s0", "s1", "s2"])
            case.expect("the disks beyond the reserve", holders(fleet, mark)[4:], [])
            far = await asyncio.gather(*(asyncio.to_thread(in_memory, server, mark) for server in fleet.servers[4:]))
            case.expect("whether their memory has it", any(far), lend)
            for server in fleet.servers[1], fleet.servers[0]:
                code, said = await fleet.command("drain", server.name, "--erase")
                case.expect(f"drain --erase ({said})", (code, server.name in holders(fleet, mark)), (0, False))
            case.expect("how many disks have it then", len(holders(fleet, mark)) >= 3, True)


def text(chars=2000):
    return secrets.token_hex(chars // 2)


async def salt(case):
    """`cached_tokens` could lie, so the primary's count of prefill is read too. Its standbys' has warm copies."""

    async def shares(request):
        before = (await fleet.readings(PREFILLED))[0]
        cached = await request
        await asyncio.sleep(1.2)
        return cached > 200, (await fleet.readings(PREFILLED))[0] - before < 400

    async def chat(http, *turns, roles=("system", "user", "assistant", "user"), **more):
        messages = [{"role": role, "content": turn} for role, turn in zip(roles, turns, strict=False)]
        _, body = await post(http, "chat/completions", messages=messages, max_tokens=5, **more)
        return body["usage"]["prompt_tokens_details"]["cached_tokens"]

    async def phone(name, block, circle=None):
        async with call(fleet, name) as link:
            return (await link.ask([text(10), 1, 5, 0, [], [block], None, "", 0, None, circle])).cached

    yes, no, keys = (True, True), (False, False), ("--api-key=k", "--api-key=other")
    async with case.fleet(cache_tokens=400_000) as fleet, case.gateway(fleet, *keys) as http:
        system, salted, question = text(), text(), text()
        await asyncio.gather(chat(http, system, "a"), chat(http, salted, "a", cache_salt="x"))
        await chat(http, "Be brief.", question)
        await asyncio.sleep(1.2)
        case.expect("the same key", await shares(chat(http, system, "b")), yes)
        case.expect("another key", await shares(chat(http, system, "b", key="other")), no)
        case.expect("a salt, after none", await shares(chat(http, system, "b", cache_salt="x")), no)
        case.expect("the same salt", await shares(chat(http, salted, "b", cache_salt="x")), yes)
        case.expect("another salt", await shares(chat(http, salted, "b", cache_salt="y")), no)
        case.expect("that salt and another key", await shares(chat(http, salted, "b", cache_salt="x", key="other")), no)
        case.expect("no salt, after one", await shares(chat(http, salted, "b")), no)
        case.expect("another key's turn", await shares(chat(http, "Be brief.", question, "x", "y", key="other")), no)
        case.expect(
            "another salt's turn", await shares(chat(http, "Be brief.", question, "x", "y", cache_salt="z")), no
        )
        _, response = await post(http, "responses", input=text(), max_output_tokens=16)
        for key, due in ("k", 200), ("other", 400):
            status, _ = await post(http, "responses", key, input="And?", previous_response_id=response["id"])
            case.expect(f"a follow-up with key {key}", status, due)
        async with case.gateway(fleet, *keys) as second:
            case.expect("another gateway", await shares(chat(second, system, "b")), no)
        block, circle = text(), [secrets.token_bytes(16), 2000]
        await phone("ada", block, circle)
        await asyncio.sleep(1.2)
        case.expect("a phone of the circle", await shares(phone("bob", block, circle)), yes)
        case.expect("a phone of another", await shares(phone("eve", block, [secrets.token_bytes(16), 2000])), no)
        case.expect("a phone of none", await shares(phone("mal", block)), no)
        await fleet.command("notice", "0", "No trains. " * 40)
        async with call(fleet) as link:
            version, _ = await link.notice()
        typed = [{"role": "user", "content": MARK + version}, {"role": "assistant", "content": "x"}] * 2
        _, body = await post(http, "chat/completions", messages=typed[:3], max_tokens=5)
        case.expect("whether a typed mark became the notice", body["usage"]["prompt_tokens"] > 100, False)


async def forgetting(case):
    """What a gateway and the verifiers keep of a rider who is erased, and of one whose text expires."""

    async def follow_up(response):
        status, _ = await post(http, "responses", input="And?", previous_response_id=response["id"], store=False)
        return status

    async def cached(block):
        async with call(fleet, "bob") as link:
            return (await link.ask([text(10), 1, 5, 0, [], [block], None, "", 0, None, [bytes(16), 2000]])).cached > 200

    async with case.fleet(4, secure=True, lend=True, cache_tokens=400_000, retention_s=20) as fleet:
        (fleet.folder / "tokens").write_text(await fleet.credential("ada"))
        async with case.gateway(fleet, "--token-file=tokens") as http:
            _, first = await post(http, "responses", input=(mark := text()), max_output_tokens=16)
            case.expect("a follow-up", await follow_up(first), 200)
            await cached(block := text())
            case.expect("whether a rider's block is cached", await cached(block), True)
            for name in "ada", "bob":
                case.expect("erase", (await fleet.command("erase", name))[0], 0)
            case.expect("a follow-up after an erasure", await follow_up(first), 400)
            quote = [{"type": "item_reference", "id": first["output"][0]["id"]}, {"role": "user", "content": "And?"}]
            case.expect("a quote of it", (await post(http, "responses", input=quote))[0], 400)
            case.expect("whether the erased block is cached", await cached(block), False)
            case.expect("the disks with erased text", holders(fleet, mark), [])
            _, second = await post(http, "responses", input=text(), max_output_tokens=16)
            fleet.servers[0].kill()
            case.expect("erase beside a dead primary", (await fleet.command("erase", "ada"))[0], 3)
            case.expect("a follow-up after that", await follow_up(second), 400)
            fleet.servers[0].start()
            await asyncio.sleep(8)
            _, third = await post(http, "responses", input=(mark := text()), max_output_tokens=16)
            await cached(block := text())
            await asyncio.sleep(25)
            case.expect("a follow-up after the retention", await follow_up(third), 400)
            await asyncio.sleep(60)
            case.expect("the disks with expired text", holders(fleet, mark), [])
            case.expect("whether an expired block is cached", await cached(block), False)


async def notice_after_a_move(case):
    """A rider reads one station's notice, and asks with its mark at the next."""

    async def publish():
        await fleet.command("notice", "0", f"No trains until {text(8)}. " * 30)
        await asyncio.sleep(1)
        async with call(fleet) as link:
            return await link.notice()

    async def ask(version, name=None, **options):
        async with call(fleet, name, cell=1) as link:
            return await link.ask(["Lifts?", 1, 200, 0, [], [MARK + version]], **options)

    async def expect_reply(what, version, notice):
        answer = await ask(version, most=9)
        case.expect(f"{what} ({answer.end}, {answer.times[:1]})", answer.tokens[:9], reply(1, f"{notice}Lifts?", 1, 9))

    async with case.fleet(5, 2, lend=True, cache_tokens=400_000) as fleet:
        first, second = await publish(), await publish()
        await expect_reply("the current notice", *second)
        await expect_reply("an earlier one", *first)
        async with call(fleet, "ada") as link:
            session = (await link.ask([text(), 1, 5])).session
        for name in "ada", "eve":
            answer = await ask(session.hex() + first[0][24:], name)
            case.expect(f"a rider's session as {name}'s notice", answer.end, "unknown_notice")
        case.expect("a cell that is not there", (await ask(text(24) + "f" * 8)).end, "unknown_notice")
        version, notice = await publish()
        begun = await ask(version, "bob", most=5)
        fleet.servers[1].kill()
        async with call(fleet, "bob", cell=1) as link:
            answer = await link.request(RESUME, begun.session, 0)
        case.expect("its reply after a failover", answer.tokens, reply(1, f"{notice}Lifts?", 1, 200))
        fleet.servers[1].start()
        for fault in signal.SIGKILL, signal.SIGSTOP:
            await asyncio.sleep(8)
            published = await publish()
            (primary := fleet.servers[(await fleet.settle(30))[0][0]]).signal(fault)
            await expect_reply(f"after {fault.name} to the old cell's primary", *published)
            primary.restart()


async def staff(case):
    """Riders fill the cell, and take any seat that comes free."""
    refusals, waits = [], []

    async def ride(token):
        async with call(fleet, token=token) as link:
            while True:
                answer = await link.ask([text(20), 1, 12], within_s=30)
                refusals.append(answer.end == "refused")
                waits.extend(late - early for early, late in zip(answer.times, answer.times[1:], strict=False))
                await asyncio.sleep(0.7 * refusals[-1])

    async with case.fleet(secure=True, settings={"model": {"max_batch": 2, "fixed_ms": 100.0}}) as fleet:
        tokens = (await fleet.command("token", "phone", *map(str, range(60))))[1].split()
        token, crowd = await fleet.credential("guard", "staff"), [asyncio.create_task(ride(each)) for each in tokens]
        await asyncio.sleep(12)
        async with call(fleet, token=token) as link:
            began = time.monotonic()
            while (answer := await link.ask([text(20), 1, 3])).end == "refused" and time.monotonic() < began + 30:
                await asyncio.sleep(0.5)
            case.expect(f"the first of the staff, after {time.monotonic() - began:.1f} s", answer.end, "finished")
            for _ in range(4):
                await asyncio.sleep(4)
                later = await link.ask([text(20), 1, 3])
                case.expect(f"a later ask ({later.times})", (later.end, later.times < [0.6]), ("finished", True))
        async with call(fleet, "eve") as link:
            case.expect(
                "a rider's resume of it", (await link.request(RESUME, answer.session, 0)).end, "unknown_session"
            )
        case.expect("whether the cell was full", any(refusals[-30:]), True)
        case.expect(f"whether riders kept their 2 s, at {max(waits):.2f}", max(waits) <= 2, True)
        case.expect("the riders that are still there", sum(task.cancel() for task in crowd), len(crowd))


CASES = travel, salt, forgetting, notice_after_a_move, staff
