# `split --servers` left a workspace on too few servers

**Found by** a model that tested 0.8.0.

**How it showed.** Two nodes with two lanes each joined three others. A workspace that lay in a second lane was split with `--servers 5`, and stayed on the first three.

**Cause.** A workspace's slices keep to the lanes of one number, so that lanes can be counted as servers. A new node's later lanes are spare, and a spare lane took nothing. A hot workspace that an operator split with no number stayed for the same reason.

**Fix.** A spare lane takes such a slice. A lane that holds one of a workspace with a number of servers is never spare, since packing could put two of its parts on one server.

**Cost.** Those lanes stay in use under a light load, until the workspace is split into one.

**Tests.** `PackedLanesTest.aWorkspaceInAnyLaneGetsTheServersThatWereOrderedAndKeepsThem`, and `servers-is-ignored-in-a-later-lane.py`.
