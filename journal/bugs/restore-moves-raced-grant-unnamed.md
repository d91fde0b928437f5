# A restore lost a raced grant from a period that it did not name

**Found by** a model, in the differential check, at seed 30,202: one of 16,000 histories.

**How it showed.** A grant's answer was lost, and came 30 s later, after its limit had been deleted and replaced. The log had neither versions nor its `period_start`.
The restore gave it to the new limit. The old limit's minute read 310 used and 147 overage, for 320 and 137.

**Cause.** The doubt about a grant's order named only the time of the change that it raced. The grant had been sent in the period before.

**Fix.** The time of each such grant is named too.

**Cost.** More periods are named, in a restore that had stopped anyway.

**Test.** That seed of `RestoreDifferentialTest`.

**Two more,** from a further 30,000 histories. Each needs a change whose answer was lost and came many seconds late.

- A lifetime limit began in the first second of a minute. Its grant's `period_start` was taken for the rounded start of an earlier namesake's minute, which got the grant (seeds 6,220 and 40,069).
  A namesake must now be possibly live, and a start with milliseconds is taken as exact.
- Work raced the DELETE of what seemed the only limit on its meter, so nothing was named. Another had been live, whose changes had no versions and were put in the wrong order (seed 40,423). That race is now named.
