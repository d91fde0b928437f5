# A folder from a trial of under a second passed

**Found by** a model, as what [the first fix](trial-folder-passes-for-old-disk.md) left.

**How it showed.** In a test, a trial decided three keys and ended. Its folder was put back, recovered, and kept them.

**Cause.** A run's first stamp came after its first commit, and then waited for three timers: to be made, sent and stored.

**Fix.** The stamps now travel ahead of the entries, on the same link and into the same log.

- A node stamps once a replica has heard its members, which is before it votes. It tells its peers as soon as that is synced.
- A peer logs and echoes the first stamp of a run at once. A stamp without a commit leaves the remembered commit as it is.
- A replica that still waits for its leader's answer takes no entry from it before its mark.

**A fix that failed.** The first two alone let in a folder that had joined a running trial for an instant.
Holding back votes until the echo was not taken: a node that cannot stamp would stall its ranges.

**Cost.** A restarted replica begins to catch up one exchange of words later, within about 300 ms.

**What is left.** Read in the code, and not staged: a lost word is repeated only after 150 ms, and among five voters a late joiner needs a second partner's stamp, which can take as long.
A trial on 0.4.0 writes no stamps, and that release cannot be changed.

**Test.** `TrialFolderTest`, from `aFolderFromATrialOfAnInstantIsKeptOut` to `itStopsThoughItJoinedTheTrialOnlyForAnInstant`.
