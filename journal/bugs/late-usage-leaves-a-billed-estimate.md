# Python billed an estimate before a later exit hook brought its usage

**Found by** a model that read the clients' fixes.

**How it showed.** An exit hook that was registered before the client's import let a stream finish. Its usage said 800 tokens, and the estimate of 1,000 stayed billed.

**Cause.** The client billed estimates in its own hook, which is not the last.

**Fix.** If estimates are open after the hook's 2 s, the last bills wait until CPython drops its list of hooks, which it does right after the last has run. The client's hook is an object, whose finalizer makes them.

**Cost.** A kill during a later hook loses those estimates. What the last bills log also goes to standard error, since logging has shut down by then. Other implementations of Python bill in the hook, as before.

**Tests.** `test_estimates_wait_for_the_last_exit_hook` and `late-usage-leaves-a-billed-estimate.py`.
