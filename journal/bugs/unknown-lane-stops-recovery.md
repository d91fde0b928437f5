# A lane that nobody could address stopped a whole cluster

**Found by** seed 72036301 at `5f44ce45`, with five nodes of three lanes.

A lane had just become a learner when all nodes lost power. Its new peers had logged that, but had not yet stored its address. After the restart they had to hear from it, and could not call it.
A node heeds no lane of another until it has compared histories with all of them, so their other lanes waited too. That included the directory, which alone could have given the address. Nothing was decided again.

A replica that waits for a node without an address now asks its range's voters, and a lane answers for its own node's lanes too.
Our first try asked only when some known peer was silent, and none was. With the question asked regardless, the seed reaches the same state, and the directory has a leader 2 s later.

Only that seed shows it. There is no smaller test.
