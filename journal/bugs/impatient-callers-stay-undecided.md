# Calls on a scarce budget with long holds stay undecided

**Found by** a model, in [benchmarks on full machines](../claim-overload.md). **It is fixed.**

**How it shows.** `long-holds.json` ran at 3,200 requests a second on three nodes and four shared cores, with links delayed by 40 ms and a deadline of 8 s. Each run made 95,706 requests, and every audit was clean.

| Run | Undecided |
|---|--:|
| With the file's callers | 4,912; 4,894 |
| With waiting copies stepping aside | 4,857 |
| With `--library-resends` | 0 |

Without the delay, at 8,000 a second, every decision came, and three usage reads did not.

**Cause.** The file's callers discard any answer that takes over 100 ms. A denial is replayed from its record at once. But the replay of an open hold takes a place in the log, and a read takes a census, so no attempt is in time once a write is slower than that. This is inferred from the code and the last row. The runs at 80,000 a second were not repeated, so they may have other causes too.

**Why the replay was slow.** A deposed leader that answered from memory could call an ended hold open, and no answer may rely on a lease.

**The fix that failed.** I guessed that copies which wait for a verdict make their node look full, so that it cuts the windows. Letting them step aside changed nothing, and was taken back.

**Fix.** The client keeps the late answer, and [a majority of replicas confirms the hold](../polls-of-replicas.md) in one bare round trip. Such callers still hear no usage read, and no finish-only resend of an open hold.

**Test.** `testing/fixed-faults/impatient-callers-stay-undecided.py`.
