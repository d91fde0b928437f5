# `status` missed a range that its listed leader had lost

**Found by** the simulation, in seed 66140121 at `02ac46f4`.

**How it showed.** `status` counted six unavailable ranges of eight.

**Cause.** Two children of a split were on two nodes, and the third had not applied it. One node died. The other, their leader, restarted with a disk that lacked them.
No running node had a replica to report on, and a listed leader counted as lost only if it was down.

**Fix.** It also counts as lost if it names all that it leads, nobody names this range, a voter is down, and some range lacks a majority, as the parent does here. `status` then names the voter that is down.
The last condition keeps a new leader, which is listed before its next report, from raising an alarm.

**Failed attempt.** Asking instead whether the leader reports a damaged replica. It drops its empty ones after 30 s, and the seed failed then.

**Cost.** During an outage, a range that has just changed its leader may count as unavailable until that node's next report.

**What is left.** A node names only 64 idle ranges at a time. If it still leads more, the count can be too low, though the state shows the outage.

**Tests.** `DiagnosisTest.soIsAChildThatItsListedLeaderHasLostAndTheOtherRunningVoterNeverHad` and the one after it. The seed passes on its build with the fix added. It was not shown on real processes.
