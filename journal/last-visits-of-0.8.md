# The finished 0.8.0 on separate machines

The [runs on 24 and 200 servers](rig-of-0.8.md) were of builds from before the last fixes. These questions are left, and one machine cannot answer them,
since it has neither robbed hosts nor their packets, and cannot cut a machine's power.

1. Does the finished build still run the main job on 24 servers with a clean audit, and what is its worst second?
2. Is everything decided there when every caller sends HTTP batches?
3. How soon is the backlog gone when all 24 restart at once? It took 19 s in 0.6.0, and the goal is 8.
4. On machines of one core with three nodes each, does it form, split, lose 5% of its machines and then a zone, with nothing undecided and a true `status`? On 250 such machines, 0.6.0 left 4,287 calls undecided.

The last question is meant for 1,000 machines, which would take about 350 core-hours. We have 63 for all four, so each runs once, and the last on about a hundred machines.
