# A forked job's delayed bill was never resent

**Found by** a model, a tester of 0.6.0.

**How it showed.** A worker of Python's `ForkingTCPServer` ended its scope in an outage of 3 s, with a timeout of 2 s. It was billed 10 of 60.

**Cause.** The worker ends with `os._exit`, which runs no hook. The client knew only the hooks of Celery and `multiprocessing`.

**Fix.** When a scope first leaves something to the background, the client wraps `os._exit`. The wrapper gives the scopes that have ended one last try, as any other exit does.

**Not taken.** A longer wait at a scope's end in forked processes. A worker that imports the client after the fork cannot know that it is one, and a forked web server would keep its users waiting twice as long.

**Cost.** In a process that owes a bill, `os._exit` can take one timeout. A reference to it that was taken earlier, or an exit from C, still leaves the bill only in the log.

**Test.** `test_a_worker_that_ends_with_os_exit_first_tries_its_delayed_bill_again`.
