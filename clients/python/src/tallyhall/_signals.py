"""Keeps the signals that stop a process away from the client's threads."""

import os
import signal
import sys
import threading


def leave_to_main_thread() -> None:
    """Call it first in each thread. The threads that it starts inherit this.

    A thread that starts another can take a pending signal. Python then runs the handler only when
    the main thread wakes, which one that waits without a timeout never does.
    """
    # Under gevent a thread is only a greenlet on the main one, whose id on Linux is the process's.
    if sys.platform == "linux" and threading.get_native_id() != os.getpid():
        signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGTERM, signal.SIGINT))
