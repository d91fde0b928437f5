# `meterOpenAi` took every helper for one call that the model had taken

**Found by** a model that tested the clients on real processes.

**How it showed.** The `openai` package's tool runner made three calls, and only the last was billed. Its `stream` helper was billed its whole prompt when the model refused connections. 0.8.0 has both.

**Cause.** There was one `ModelCall` for the stream, which only an error with an HTTP status withdrew.

**Fix.** Each `connect` event of the helper begins a call, and an error before the first withdraws the prompt. Chunks' ids were not used, since a server that changes them within a call would have its usages added up.

**Cost.** None.

**Tests.** `models.test.js`, `tool-runner-bills-only-its-last-call.py` and `stream-helper-bills-a-model-that-is-down.py`.
