# A backup copied whichever of two clusters answered first

**Found by** a model, from a test that had to make one address unready to pass every time.

**How it showed.** With `--url` naming nodes of two clusters, as after a machine is reused, `backup` into an empty folder copied one of them and exited 0. A salvage and a restore chose the same way.

**Cause.** The first ready address said which cluster was meant, and the others then counted as silent.

**Fix.** Each time the nodes are listed, every address of `--url` is asked for its cluster. If they differ, the command fails and prints the addresses of each.

**What no check can see.** If all the addresses of the cluster that was meant are silent, only a folder with its backup tells.

**Cost.** An address that hangs adds 3 s to each listing. A scheduled backup fails until a reused address is taken out of `--url`.

**Test.** `HttpClusterAccessTest.urlsOfTwoClustersAreRefused`.
