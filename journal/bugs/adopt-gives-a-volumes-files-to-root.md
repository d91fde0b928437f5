# `adopt` gave a volume's files to root

**Found by** a model that tested the fixes for 0.9.0. No release had it.

**How it showed.** On a folder that belongs to root and to the node's group, as the chart's volumes do, `adopt` ended with "Operation not permitted". Run as root, it locked the node out.

**Cause.** The command gave every file to the folder's owner, whom it took for the node's user.

**Fix.** The node's user is whoever owns the folder's lock, and the folder's owner only if there is none yet.

**Cost.** None.

**Tests.** `AdoptTest` when run as root, and `adopt-gives-a-volumes-files-to-root.py`.
