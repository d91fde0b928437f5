# Giving the peers their best

The aims were five times the better peer's peak at a p99 of 10 ms, and a third of the cheaper peer's CPU. They were set against a first
measurement of 178,000 a second at 12 µs for Valkey and 223,000 at 25 µs for PostgreSQL.

| Change | Effect |
|---|---|
| 128-bit keys, as Tallyhall stores them, a sweep over connections, and the usual JDBC driver | PostgreSQL's peak rose by three quarters, and its CPU fell by a quarter or more. The changes were not timed apart |
| The same for Valkey | Nothing, on the quiet machine |
| More connections than eight | At most a sixth more, at two and a half to five times the p99 |

Both aims are missed by far: docs/peers.md has 0.9 and 0.6 times PostgreSQL's peak, at about Valkey's CPU. The comparison sets our
rate at 10 ms against their rate at any wait; at equal waits we lead tenfold or more. Tallyhall's CPU per decision was still falling with
the rate (18 µs at 250,000, 12 to 14 at 500,000), which suggests a cost per turn that small batches do not spread. At 500,000 it kept up, but
with stalls that were not traced.

The generator is a limit too. A request costs it about 3 µs, so the workload's 250,000 a second per caller kept a thread 80% busy, and a cold
start at 1,100,000 collapsed into its own retries. A caller above 150,000 is now made into several, and the search rehearses first.
