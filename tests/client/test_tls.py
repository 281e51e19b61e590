import contextlib
import ssl

from draftcell.client import phone_tls


def test_the_first_message_is_too_short_to_be_padded_and_servers_are_still_checked():
    context, up = phone_tls(), ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), up, server_hostname="harrow-on-the-hill.example").do_handshake()
    assert 100 < len(up.read()) < 300
    assert context.check_hostname and context.verify_mode == ssl.CERT_REQUIRED
