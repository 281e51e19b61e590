"""The `draftcell` command's entry point. It imports little, so that Ctrl-C is handled from the first moment."""

import gc
import io
import os
import signal
import sys

from draftcell.streams import open_closed_streams

INTERRUPTED = 130
# With Python's usual ones, imports and simulations spend a tenth of their time searching live objects for garbage.
GC_THRESHOLDS = 50_000, 10, 5


def main() -> None:
    # An import that is interrupted can fail in any way at all, so until the command starts, Ctrl-C just exits.
    usual = signal.getsignal(signal.SIGINT)
    if usual is signal.default_int_handler:
        signal.signal(signal.SIGINT, _exit_now)
    open_closed_streams()
    gc.set_threshold(*GC_THRESHOLDS)
    from draftcell.cli.commands import one_line_errors, parse

    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # a name or a reply that the terminal cannot show
    try:
        with one_line_errors():
            command = parse()
            gc.freeze()  # or the exit would search all that was imported
            signal.signal(signal.SIGINT, usual)
            command()
    except KeyboardInterrupt:
        print("draftcell: interrupted", file=sys.stderr)
        sys.exit(INTERRUPTED)


def _exit_now(*arguments: object) -> None:
    os.write(sys.stderr.fileno(), b"draftcell: interrupted\n")
    os._exit(INTERRUPTED)
