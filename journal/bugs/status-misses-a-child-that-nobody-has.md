# `status` missed ranges that no running node had

**Found by** seed 72032453 at `0726d10c`. Seed 72013327 had shown the same symptom, and was not replayed.

A leader split two ranges, published the children and died. One follower had not applied the split, and the other came back on a disk from before it knew that leader. `status` counted 26 unavailable ranges of 28.

It took a range for leaderless if all its running voters called the leader silent. The old disk did not know the leader, so it said nothing.
One voter's word would have been too little, since another may still hear the leader. The directory now asks the voters of every range whose listed leader is down whether they know a leader. The seed then counts 28.

The older guess stood beside that question for a while, and has been deleted. The reports now only say which ranges to ask about, and a node that surveys in the directory's place asks too.
A cluster with relays asks about one range at a time, so there the count can be too low if no running voter has a replica to report on.
