# SIGTERM hung the blocking Python client

**Found by** a model, the tester "clients".

**How it showed.** 6 of 959 stops were still running after 40 s, most with nothing billed.

**Cause.** The handler's exception rose inside a lock's Python code, in a `Condition` or in httpcore's pool, and left it held. The keepers waited for it, and the exit for them. `threading.Event` has the same weakness.

**Fix.** A caller's thread now only puts into a `SimpleQueue` and waits on another (`Flag`), both written in C. One thread owns the batcher, and each request has its own.
Every wait for a keeper is bounded, and closing then makes its bills itself. After the last bills, `use` on a daemon thread logs its amount and ends that thread.

**Cost.** A lone call changes threads three times and starts one. In two runs of 3 s on a crowded machine, one caller made 443 and 512 charges a second (501 and 836 before), and 32 callers 4,024 and 3,085 (4,252 and 4,025).

**Tests.** `test_a_signal_at_any_step_of_a_call_leaves_the_client_working` raises `SystemExit` at every step of a call in turn.
