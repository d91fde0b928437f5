# Prices, models' streams and traces in the clients

## The problem

A model that built an AI API on 0.7.0 wrote 112 lines for prices and streams. The multiplication was easy, and these were not:

- A total can only rise, so an estimate of the prompt could not be lowered when the last chunk showed a cache hit. One request would have cost $0.158 in place of $0.036.
- Without `max_tokens` a reserve was $9.60, so a budget of $25 admitted 2 of 20 parallel calls.
- The obvious route handler returns its stream from inside a scope, and billed 0.
- With automatic HTTP tracing, 14 of 50 concurrent requests had no span, because their calls went in other requests' batches.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Where prices live | In the client, as a pure function that rounds up once. The cost never falls as totals rise, so reports stay safe in any order. | In the cluster, a resend across an edit would be a `mismatch`. |
| Estimates | They stay in the process until the scope makes its bill, and drive its growth. | Reporting them would overcharge, and a report that lowers a total would break P1. Counting each chunk as one exact token overcharges when a proxy splits tokens. |
| When a hold grows | Half a step early, so that a stream seldom waits. After a refusal it asks once more, when the room has run out. | Stopping at the first refusal wastes half a step that is already held. |
| Whether exact totals stop the work | No. They are of work that is done. | The last chunk would fail a reply that was whole. |
| Several calls in one scope | Each `ModelCall` takes back only its own estimates. | Counting from the totals at its start loses one of two calls that overlap. |
| The SDKs | The adapters import none. Java's is five lines in the README, which the tests run. | Depending on `openai-java` would put tens of megabytes into every build. |
| Spans | They begin in the caller's context, before the call joins a batch. The tracer is passed in. | Looking for OpenTelemetry at run time would need a fallback in each client, and trouble bundlers. |

**A wrong guess** was that the Vercel AI SDK's middleware could keep the scope open by itself. The SDK tees its stream, so a hang-up never reached the model's stream, and the hold stayed. Between two steps no stream is open either.
Only the stream that the handler returns now keeps the scope open, and its end aborts the model's request. The tests with the real package found this.

## What it costs

One node and the clients shared ten cores of a machine at a load of about 30, so only large differences count. A stream's time covers its reserve, its growth by 500 tokens at a time, and its bill. Its chunks were ready at once.

| | A stream of 10 chunks | Of 100,000 | CPU for a charge before, µs | Now | With a tracer that exports nothing |
|---|--:|--:|--:|--:|--:|
| Python | 11 ms | 5.2 s | 70, 62, 75 | 71, 55, 75 | 117, 137 |
| TypeScript | 7 to 19 ms | 3.5 to 5.7 s | 30 to 33 | 30 to 34 | 48, 51 |
| Java | 9 ms | 1.0 s | 4.1, 4.6, 4.5 | 4.9, 4.4, 4.5 | 5.0 |

The old and new clients took turns, except in TypeScript, where they ran side by side six times. In eight earlier turns there, the old took 21 to 31 µs and the new 21 to 29, with medians of 22.5 and 25.5. A plain charge gained two tests for absent options.
