# A job's second try swallowed its first try's bill

**Found by** a model, a tester of 0.6.0.

**How it showed.** Thirty jobs counted 600 each while the node restarted, and were tried again with the same key and owner. Python counted 25,800 and TypeScript 20,100, and each was billed 18,000. Nothing was logged as lost.

**Cause.** The second scope counted on from the cluster's totals, while the same process still owed a higher total for that key. The cluster bills the highest total, not the sum.

**Fix.** In all three clients, only one scope of a process works under a hold. A scope with an owner takes its turn just before its work starts, and is refused with `conflict` if another has taken it.
The table belongs to the process, since a program may make a client for each try. A hold whose bill was only logged stays taken, up to 10,000 of them.

**Not taken.** Counting on from the first scope's totals: its final report may be under way, and would end the second scope's hold.
Taking the turn before the reserve: a caller that cancels a scope and starts the next at once would be refused.

**Left.** A second try in another process still resumes the hold while the first process owes its bill, and only the higher total is billed.
The second process cannot tell that from a crash. Only the cluster could add the two, by keeping a total for each try.
The first process cannot make up the difference, since no answer says how much of the hold's total is its own. The second could bill by records instead, but those would need room beside the hold, and a refund of the key would miss them.


**Tried.** A Python scope that resumed a hold ended it at its stored totals, and recorded its own work under new keys. That test then passed, since the first process's late report adds what is its own.
But every job that is resumed after a crash then runs with no hold. On a hard limit of 10, another charge took the room, the job's 8 units became overage, and a refund of its key got `conflict`. That is the common case, so the change was dropped.
Call numbers cannot tell the tries apart either, since each node numbers the reports that it forwards, and one caller would count once for each node. A fix needs a new field in the reserve, the report, the hold and the backup.

**Cost.** Such a second try is refused. Without the outage it was refused already, since its hold had ended.

**Since 0.8.0** [a scope never resumes a hold](../scoped-reservations.md#a-scope-never-resumes-a-hold), which removes both the table and what was left.

**Test.** The `retry` rows of `clients/conformance/scopes.csv`, which all three clients run, and `clients/conformance/test_outages.py`.
