# `status` said healthy with a replica behind, and showed outages as smaller

**Found by** the simulation, once it compared `status` and readiness with the replicas themselves ([how](../simulation.md#status-and-readiness)). 13 of its first 150 seeds failed, some for the check's own haste.

| How it showed | Cause | Fix |
|---|---|---|
| `healthy` while a voter had long lacked entries, or had no replica at all | Each node reported only on itself, and a replica that hears nothing does not know what it lacks | A leader reports the voters that have lacked a committed entry for 2 s, or need a snapshot (`Arrears`) |
| A range counted as available while its leader waited for a majority's snapshots | An elected leader was taken to decide | It reports a range that has committed nothing for 3 s, or for its quorum's timeout if that is longer |
| The same, when the listed leader had lost its replica | Its silence about the range was taken for leading it | A node that leads fewer ranges than are listed for it is not believed |
| The same, when most of its voters ran and had no replica | They reported no trouble | Those that a restarted voter has not heard from do not count, unless the listed leader still leads. At first only the listed leader was believed, and seed 66018360 had a range with none |
| A dead node was left out of the count, with no `partial` | An old replica of the directory gave the members | Without a leader of the directory, every node that was asked counts, and fewer members than last time is `partial` |
| A split just before a majority died was not counted, with no `partial` (2 of 1,500 seeds) | One surviving replica was taken to know of every split, and so was a directory that answered but had no leader | Without a working directory, the counts are complete only if every range has a sound majority |
| A range counted as available whose leader was dead, and whose other voters ran without a replica (seed 66100377) | They reported no trouble | A range is unavailable if its listed leader is down, no voter hears that node, and nobody says that it leads |
| Without the directory, the children of a split that a power cut had left unapplied were not counted, with no `partial` (seed 66100167) | Undamaged voters were taken to know of every split, though they had no leader | A majority of each range must also wait for nothing |
| A node was ready with an empty replica | Only an empty replica that knew a leader held readiness up | Every empty one does |

`HealthCheck` also knew that the directory was down only if that came first among the groups. It always did, so nothing showed.

**Cost.** A node that starts with a stray empty replica is ready only once that is dropped, within 30 s. A node of 0.4.0 reports no arrears.
An outage that takes the directory and any range is now always `partial`.

**A limit.** A node cannot wait for a range that it has never heard of, and takes an empty replica for a stray after 30 s without a leader. The check allows both. `status` shows that range, so a rolling restart waits for both.

**Tests.** `StatusCheck` in every seed, eight cases of `DiagnosisTest`, and `OutageReportTest`.
