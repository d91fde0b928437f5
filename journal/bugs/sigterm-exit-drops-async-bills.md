# SIGTERM lost an asyncio worker's bills

**Found by** a model, the tester "clients".

**How it showed.** With the manual's `sys.exit()` handler, 25 of 40 stops of a busy worker billed one stream of 20.

**Cause.** `SystemExit` rose inside a task, and `gather` raised it again during `asyncio.run`'s clean-up. The loop closed before the keepers' commits left, and only the blocking client had an exit hook.

**Fix.** What is owed now lives in a `Tally`, not in the keeper's generator, and each change to it is one assignment. `_exit.py` takes over every unsettled keeper and sends its calls through a blocking sender,
under the same keys. What it cannot send it logs. A keeper's attempt has its own deadline, in case the signal broke the sender. The manual's asyncio recipe now cancels the main task.

**Not covered.** `sys.exit()` in a handler can also lose a wake-up inside asyncio itself, and `asyncio.run` then waits for ever. The new recipe cannot.

**Cost.** An exit in an outage took two timeouts for each client, which was [a bug of its own](python-exit-waits-for-each-client.md). An `AsyncClient` with a `transport` only logs.

**Tests.** `test_an_exit_from_inside_a_task_bills_every_stream`; `test_manual.py` runs each recipe.
