"""Passes what the native client logs to the logger "anabranch".

The native side writes lines to a pipe, and a thread here reads them. So a warning comes out whatever the
program's own threads and event loops are doing.
"""

import atexit
import logging
import os
import threading
from contextlib import suppress

from . import _native

_LEVELS = {"ERROR": logging.ERROR, "WARN": logging.WARNING}
# An exit is held up this long at most, for a handler that is stuck.
_STOP_WITHIN = 2.0

_logger = logging.getLogger("anabranch")
_starting = threading.Lock()
_thread: threading.Thread | None = None


def start() -> None:
    """Starts the thread, unless this process has it already."""
    global _thread
    with _starting:
        if _thread is not None:
            return
        reading, writing = os.pipe()
        os.set_blocking(writing, False)
        os.dup2(writing, _native.log_descriptor(), inheritable=False)
        os.close(writing)
        _thread = threading.Thread(target=_pass_on, args=(reading,), name="anabranch-log", daemon=True)
        _thread.start()


def _pass_on(reading: int) -> None:
    # A buffered file has a lock, which a forked child would find held for ever.
    lines = os.fdopen(reading, "rb", buffering=0, closefd=False)
    while line := lines.readline().strip():
        level, _, message = line.decode(errors="replace").partition(" ")
        _logger.log(_LEVELS.get(level, logging.INFO), "%s", message)


@atexit.register
def _stop() -> None:
    """Lets the last records out. Python aborts if it ends while a daemon thread is writing to stderr."""
    if _thread is not None:
        with suppress(BlockingIOError):
            os.write(_native.log_descriptor(), b"\n")
        _thread.join(_STOP_WITHIN)


def _forked() -> None:
    global _starting, _thread
    _starting, _thread = threading.Lock(), None


os.register_at_fork(after_in_child=_forked)
