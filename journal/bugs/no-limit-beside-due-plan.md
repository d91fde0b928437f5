# Work got `no_limit` although a scheduled plan was due

**Found by** the comparison with the sequential reference. A record just after an outage got `no_limit`, so its work was never billed.

**Cause.** The change was waiting for an earlier hold to end. Decisions waited for the change, but refusals did not.

**Fix.** While a change is due, a new key or a late report that the old limits would refuse gets `busy`. Its resend meets the new limits.

**Cost.** Such a call takes one more attempt.

**Test.** `DueOrderTest.workIsNotRefusedForWantOfALimitThatIsDue`.
