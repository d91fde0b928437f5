# Scopes in a Node.js worker thread end unlogged when the main thread exits

**Found by** a model, a tester of the clients' fixes.

**How it showed.** 20 streams in a `Worker`, and `process.exit()` on the main thread: none billed, none logged. A worker that ends by itself logs all 20.

**Cause.** Node.js stops a worker without running any more of its code, not even its `exit` listeners.

**Why nothing changed.** For the worker that is a kill, and the client need not be loaded on the main thread at all, so it has no place to run. The manual now lists it beside `kill -9`, `os._exit` and `Runtime.halt`.

**Checked** by a model that did not write this. It holds for code in the worker. A tally in shared memory, which the main thread logs, would be a new interface. "expected to fail: an exit names the work of a worker thread" in `unbilled.test.js` shows it.

**Since 0.6.0** a worker [reports its totals](../reporting-scopes.md), so it loses at most its last second, like any killed caller. That test now demands the report.
