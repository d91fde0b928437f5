# The feed over many ranges

A reader visited ranges one after another. Among 3,000 simulated nodes with 12,000 ranges, a pass took over a minute, against a promised lag of 15 s.

| Option | Verdict |
|---|---|
| Tell users to read in parts | It leaves the default wrong. |
| Ask for the routes, and read each range at once | Every kind of reader would need routes, and stale ones leave gaps to mend. |
| A cursor with many places in it | It grows with the fleet, and users store it. |
| Read ahead in stretches of positions, and keep only what has no gap before it | Chosen. The cursor stays as it is, and a read gains only a last position. |

`FeedPager` reads four ranges in turn to learn their width. It then doubles the number of such stretches that it reads at once, up to 64, while the page has room.
A stretch that fills up or is refused sends it back to reading in turn, so dense rows waste at most one round. The HTTP call, the Java client and the simulation all use it.

A range that straddles two stretches is read twice, which adds about a quarter to the reads. A pass still wakes every range, and now does so more often.

`LargeClusterTest` with 3,000 nodes now passes, and its readers catch up in 9.1 s. The steady lag at that size was not measured, and `bench` still reads its feed in turn.
