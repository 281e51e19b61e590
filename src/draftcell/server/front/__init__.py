"""The front: a second process that holds the phones' sockets and TLS, and trades their messages in bulk."""

MODULE = f"{__name__}.process"
SHARED = f"{__name__}.shared"
