# Reporting an outage that takes the directory too

## The problem

Of five nodes, two were killed, and `status` said that 16 of 29 ranges were unavailable. After a third, it said 5 of 18. Without a
directory leader, a node counted only the ranges of which it had a replica, and the list of ranges named each one's last known leader.
A new directory leader also showed every dead node as up, for the 3 s until its report was overdue.

## Options

| Option | Verdict |
|---|---|
| Trust the directory replica that stands in for the leader | It may be far behind, may just have begun to get reports, or may be dead too. |
| Count what is unknown as down | A cluster of 1,000 nodes would look lost when three directory replicas are. |
| Ask every node | A thousand new connections for each refresh of the console. |
| Ask up to 128 nodes, and say when that was not all | Chosen (`SurveyedListings`). |

Every node of a cluster of up to 512 ranges already keeps all routes, so it knows whom to ask. A range is shown as led only if a node has just said that it leads it,
which also shows leaders that were elected after the directory stopped. If the routes have gaps or nodes are left over, the answer is `partial`:
each count is the worse of the survey's and the stand-in's, and the console shows it as a lower bound.

A survey takes 500 ms if a node is silent. A range's replicas are still listed as the directory last knew them.
