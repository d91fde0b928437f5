# `status` called a range unavailable while it decided

**Found by** a model, while fixing [one cut link](one-cut-link.md).

**How it showed.** With one link of three cut, every call was decided, but `status` said that ranges waited for an election.

**Cause.** Each follower's last report of having no leader counted against the majority, whatever the leader said.

**Fix.** If the listed leader runs and does not report the range as stuck, only recovering voters count as missing. A leader that has lost its majority steps down within a second.

**Test.** `DiagnosisTest.followersThatLackALeaderDoNotOutweighOneThatStillLeads`.
