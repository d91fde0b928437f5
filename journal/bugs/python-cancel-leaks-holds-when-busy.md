# Beside 1,000 open scopes, cancelled ones leaked their holds

**Found by** a model, a tester of 0.6.0.

**How it showed.** With 1,100 healthy streams open, 20 Python tasks were cancelled in their reserves. All 20 holds stayed, and the next charge was denied.

**Cause.** All three clients dropped the follow-up of a reserve in doubt once they had 1,000 scopes of any kind. Python uses that follow-up for cancellations too.

**Fix.** Only the follow-ups that are under way count. The bound is 10,000, and the manual states it.

**Cost.** More follow-ups can be under way in an outage.

**Test.** `test_a_task_cancelled_in_its_reserve_releases_the_hold_beside_many_scopes`, and `a reserve in doubt beside many scopes` in `clients/conformance/scopes.csv`, which all three clients run.
