# The adapters misread several shapes of stream

**Found by** a model that replayed public reports against 0.8.0.

**How it showed.** Cached tokens and mirrored reasoning were billed twice (`cached-tokens-are-billed-twice`, `mirrored-reasoning-is-billed-twice`). Streams or prompts were free (`placeholder-usage-makes-a-stream-free`, `hang-up-bills-no-tool-results`, `reasoning-beside-the-reply-is-not-billed`, `responses-stream-bills-no-output`, `async-each-makes-a-stream-free`).
A plain `close` failed an async stream (`until-fails-a-stream-whose-close-is-not-async`).

**Cause.** Any usage was taken for exact and final, and text was a sum over a short list of fields. An unknown chunk counted as empty, and `until` did not look at what it called.

**Fix.** Each usage replaces the last, zeros say nothing, and text is always heard. A prompt counts all but ids and media, and reasoning counts its longest copy. The Responses API is read, and any other shape throws.
The AI SDK's middleware counts tools and a hang-up before the headers. A call that the model turns away costs nothing.

**Cost.** A hang-up now pays for tools and their results.

**Tests.** The shapes in `prices.csv` with the real SDKs, `texts.json`, `test_models.py` and `models.test.js`.
