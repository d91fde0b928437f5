# `bill-log` billed lines again from an earlier state folder, and named a moved folder's

**Found by** a model that wrote the random test of rotation, and one that compared the manual with the promises.

**How it showed.** An earlier folder that was put back billed again each line whose key had been forgotten. A folder that was moved to another disk rejected old lines that it had never sent.

**Cause.** The folder judged by itself whether it was the latest: a copy was taken not to be, and an original to be.

**Fix.** Before each send the command notes the time in its folder and in a hidden file beside the log. If the two agree at a start, no other folder has sent anything, and every unsent line is billed. If the log's is later, the lines until then say how old they are. The note holds its own time of creation, so a copy of it proves nothing.

**Cost.** Two more synced files for each send, which concurrent batches share.

**What stays, and why.** Take a command that was down for two days, and one that is put back after another folder billed the first day's lines. Their folders and logs are the same, byte for byte, and the cluster has forgotten every key. The first must bill those lines and the second must not, so something that the second folder wrote has to last. That is the note, and it is missing if the log's folder is read-only, or reverted with the state folder. The command then goes by whether its folder is a copy, as before.

| Another witness | Verdict |
|---|---|
| A key that each run makes, or a look-up of recent lines | The cluster forgets them with the others. They would help only if the later folder ran within the last day. |
| The limit's usage | Other proxies and callers move it too. |
| A lasting mark for each log in the cluster | It would close the gap, but needs a new call, state that a `decide` token can write, a bound on it, and a place in backups. It was not built. |
| Date every line by its own time | A weekend without the command would reject a day's lines, against the promise. |

**Tests.** `RandomRotationTest` and `earlier-state-folder-bills-lines-again.py`. `RandomRotationTest.anEarlierFolderBillsNothingTwiceThoughTheLogHasNoNote` is expected to fail.
