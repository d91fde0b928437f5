# A node stayed ready while it waited for a leader that was gone

**Found by** the simulation, in seed 66030846 just before `b4de8302`. That commit loosened the check from 5 s to 11.

**How it showed.** Four of five nodes were lost, and the fifth was ready for 5.6 s more. In seed 66138116 at `53d2faf6`, three of six were lost, and one exceeded even the 11 s.

**Cause.** Readiness asked whether any range names a leader. A replica names one for as long as it is unwilling to hold an election: up to 8 s after slow answers,
and for as long as its vote waits for the disk or, as in the second seed, it backs a candidate that cannot win. A leader likewise waits up to 8 s for a slow quorum.

**Fix.** Readiness asks whether any replica has heard its leader, or as leader a quorum, in the last 2 s. With the grace, a node that is cut off is unready within 4 s. Elections are unchanged, and the check demands 5 s again.

**Wrong guesses.** The first fix covered only followers, and the test's node stayed ready. The second read the election's count of silence, and the first seed still failed:
that count stands still while a vote waits for the disk. So its cause was not the grown timeout, as had been assumed.

**On real processes** a node was cut off twice in quick succession, four times over. After the second cut it was ready for 3.2 to 4.4 s before, and 3.9 to 4.0 s after. No run there broke the 5 s, and a slow disk was not tried.

**Cost.** A node is unready while all its ranges' peers have been silent for over 4 s, even if it still waits for them.

**Tests.** `ReportedHealthTest.aNodeThatIsCutOffAgainIsSoonUnready` and `nodesThatAreFarApartStayReady`; `ElectionTest.aFollowerWhoseVoteWaitsForTheDiskStillMissesItsLeader`. Each seed passes on its build with the fix added.
