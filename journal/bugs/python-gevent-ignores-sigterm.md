# Under gevent the blocking Python client blocked SIGTERM for the whole process

**Found by** a model that tried to break [the fix before it](python-threads-swallow-sigterm.md). It was never released.

**How it showed.** After `monkey.patch_all()` the process ignored SIGTERM until it was killed: 179 delivered, none billed or logged.

**Cause.** The client's threads block SIGTERM, and a patched thread is a greenlet on the main one.

**Fix.** Only a thread whose id is not the process's blocks it. That test holds on Linux alone, so other systems block nothing. `main_thread().native_id` would serve everywhere, but can be stale after a fork, which is how gevent's servers start their workers.

**Test.** `test_a_green_thread_leaves_the_processs_signals_alone`; the tester's script ran real gevent.
