# A restore put all workspaces on half of the nodes

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** Six nodes at under two thirds of their state budgets could not be restored into six like them. Three nodes ended at 104% and three at 1%.

**Cause.** `Spread` weighed only keys, so the nodes of the range with most keys got no other.

**Fix.** It weighs each range's share of the keys and of the images. A range goes where it is least in the way of what is there already, and the images count four times. Adding the two shares into one weight would have given the same layout as before.

**Cost.** The first part of a restore reads every image once more.

**Tests.** `RestoreLayoutTest` and `restore-piles-all-workspaces-on-half-the-nodes.py`.
