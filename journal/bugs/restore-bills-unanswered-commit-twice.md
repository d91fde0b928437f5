# A restore billed a scope twice if its logged commit had no answer

**Found by** a model, a tester of the fixes. A caller was cut off for 3 s while a split workspace was backed up. Its holds expired and it recorded the work. The old cluster billed 1,200 and the restored one 1,560, with no period named.

**Cause.** A restore took `op: commit` to mean that the key itself had billed, but a scope's lines are also written before any answer. So the backup's open hold was committed beside its record, from a range that was copied later.
The same trust billed twice a scope whose lines were logged again after its record, and put work in its hold's period though it was recorded in the next.

**Fix.** An unanswered line says only that the work was done, and the earliest time of its bill. The clients mark it `"answered": false`, and once the lines are read no other work takes its record key.
So anything under that key shows that the hold had ended, and the restore treats the hold as released. An answered line overrules it. If the backup lacks the work, the period is named unless every time until the restore gives the same bill.
A log that marks nothing has a line for all work, so a record of the same amounts that has no line is the commit's work too.

**A gap in the fix.** The named span went by the guessed times of a limit's PUT and DELETE, so work that raced one counted in a period outside it (seeds 20,060 and 30,266). Each such change's whole window is named too.

**A second gap,** which a tester showed. The restore put such a line under its own key. A caller that had moved on to the record key made that bill again, and paid 1,400 for 700.
It is now restored as a released hold and a record, which both calls lead to.

**Not taken.** Ending that time at the newest line. The old cluster can have recorded the work after every line was written.

**Cost.** Unanswered lines stop a restore if a period has ended since, as a minute's always has. `--accept-guesses` bills them in the hold's period.

**Test.** `RestoreUnansweredTest`, and `RestoreDifferentialTest` from seed 10,000 on.
