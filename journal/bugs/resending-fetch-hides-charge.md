# On Deno, the TypeScript client said `busy` for calls that were charged

**Found by** a model, a tester of the clients.

**How it showed.** A node charged a batch of 100 and died before it answered. The balancer's other node was full. All 100 ended `busy` on Deno 2.9, and `unknown` on Node.js.

**Cause.** Deno's `fetch` sends a POST again when a reused connection closes before a response begins. The client saw only the second reply.

**Fix.** Only Node.js's own `fetch` is taken to send once. Through any other, a write that is answered `busy` or `moving`, or finds no connection, is in doubt. An answer that gives a ticket is no such answer, or every change of limit would be in doubt.

**Not taken,** and not run:

- A stream as the body, which cannot be replayed. Not every browser can send one, a DELETE has no body, and a given `fetch` may buffer it.
- The same doubt on Node.js. Every call to a cluster that is down or full would end `unknown`.

**What is left.** A first reply that is a refusal, such as `unauthorized` or `no_limit`, is passed on. It hides a charge only if the token or limit changes between the two copies, or their nodes differ on the token.
To doubt it would make every refused write `unknown` on those runtimes. A global `fetch` that was replaced in Node.js is trusted too.

**Cost.** On other runtimes, or with the `fetch` option, such writes end `unknown` or `voided`, a charge or reservation up to 2 s later. A refusal that follows `busy` or `moving` is `unknown` too.

**Test.** `resending-fetch.test.js`.

**Checked** by a model that did not write this. The client sees the same reply whether a copy was charged or not, so it must doubt all such refusals or none. Passing them on is a choice. An expected failure in that test shows it.

**Closed in 0.6.0.** Such a refusal now ends `unknown`, with the refusal as its `cause`. No finish-only resend follows, since that would close the key of a call that most likely just lacked a limit.
A scope reads the `cause` of its own reports and records, which bill once however often they are sent. Real Deno and Bun each gave `unknown` with `no_limit` as the cause.
