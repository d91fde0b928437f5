# A key whose record had just expired was charged at an old time

**Found by** a model, by reading where `ProposalPipeline.nowMs` is used outside the time gate.

**How it showed.** In a test of one range, a key was resent after two days, and its record expired while it was being read. The key was charged anew, as it may be by then, but with a stamp that was two days old.

**Cause.** Beside a far quorum, a leader's time stands still until a call has it confirmed. A resend that has a record skips that wait. It was then looked up a second time, and taken for a new key.
That takes slow links, a resend without `first_sent_at`, and an expiry between the two reads. It was not shown on real processes.

**Fix.** The attempt carries the record that let it pass, and is answered from that. It costs nothing.

**Ruled out, by reading only.**

| Use of the time outside the gate | Why a wrong clock changes nothing |
|---|---|
| Sweeping holds | It only logs a review, which the entry's witnessed stamp decides |
| Stamping | An offer is witnessed before it is stored; otherwise the stamp is at most 700 ms past a quorum's reading |
| Messages between ranges | They carry only logged time |
| Forgetting records | `Retention` does not use it, and goes by the earliest reading of ten minutes |

**Test.** `TimeGateTest`.
