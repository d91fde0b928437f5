# A restore billed work to a limit that came later

**Found by** a model, the tester "seed", in seeds 900000224 and 900001570, and then on a real node.

**How it showed.** A trial was spent and deleted, and a paid limit put 5 s later. With the log's clock 200 ms behind, the unused paid limit came back spent.

**Cause.** Work dated just after a DELETE met no limit, and took the next one within an hour before the one deleted milliseconds ago.

**Fix.** It takes the limit that came or went nearest in time. That is the tester's trial fix.

If either can have been live, `restore` names the period.

**Test.** `RestoreChangesTest.workJustAfterALoggedDeleteIsNotBilledToALaterLimit`.
