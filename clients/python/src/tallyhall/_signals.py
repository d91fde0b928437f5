"""Keeps the signals that stop a process away from the client's threads."""

import signal
import sys


def leave_to_main_thread() -> None:
    """Call it first in each thread. The threads that it starts inherit this.

    A thread that starts another can take a pending signal. Python then runs the handler only when
    the main thread wakes, which one that waits without a timeout never does.
    """
    if sys.platform != "win32":
        signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGTERM, signal.SIGINT))
