# A trial's folder passes once the trial's other node has been replaced (open)

**Found by** a model that tried to break the fix for trials of two.

**How it showed.** Two of three folders ran as a trial. The real cluster went on, and one of those two nodes got an empty disk. The other then started on its trial folder, was ready in seconds, and 11 of 24 keys of the trial counted as charged. In three runs 12, 18 and 30 of 72 confirmed keys were gone. A shorter trial only added keys, and a longer one was not ready within 20 s. On a crowded machine the case needed a minute.

**Cause.** Read in the code: `ForkWatch` keeps a rival only while some voter is unheard or lacks the trial's run, and only the replaced node could. The folder takes snapshots while it waits, those take that node out of the voters, and both rivals are dropped. The trial's key records outlive the snapshots.

**Left to try.** Condemn a folder that a quorum of today's voters has bypassed, or drop its key records when it takes a rival's snapshot. Honest old disks must not be caught by that.

**Test.** The case `trial-passes-after-replacement`, which is expected to fail.
