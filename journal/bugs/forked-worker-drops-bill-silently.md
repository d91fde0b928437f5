# A `multiprocessing` worker's exit dropped its bills

**Found by** a model, the tester "clients".

**How it showed.** A worker whose commit was being resent returned: 0 of 1,234 billed, nothing logged.

**Cause.** A forked worker ends with `os._exit`, which runs no `atexit` hook.

**Fix.** A worker's first scope registers a `multiprocessing` finalizer. Python 3.11 runs finalizers before the worker waits for its threads, so there it starts a thread that waits for the others and then settles.
A first version always did so, and billed nothing on Python 3.14, which runs finalizers last.

**Rejected.** Settling in the finalizer itself would cut off threads that still work, and joining them there would wait for ever for an idle thread pool.

**Cost.** The worker's exit waits for its bills.

**Tests.** `test_a_forked_worker_settles_once_its_threads_have_ended`.
