# What callers can make a node hold

## The problem

A batch of 1,000 calls with `include_usage` on 64 limits has an answer of 13 MB. A few dozen callers that did not read theirs used up the
direct memory of a node with a 256 MB heap. The next allocation failed inside a flush of a forwarding link, whose buffer stayed
non-empty, so no flush was ever scheduled again. Other tenants' calls failed after the slow callers had gone.

Listing the rest found more of the kind: unfinished binary frames of 256 KiB on each of 10,000 connections, 64 pipelined requests running at
once on each, pages of 1,000 holds that counted as one attempt, and no bound on connections that were being refused.

## Options

| Option | Verdict |
|---|---|
| A bound for each connection | It must admit one 13 MB answer, and there may be 10,000 connections |
| Refuse new requests while the total is high | That refuses everyone except the callers at fault |
| A short timeout on writes | It cuts off honest slow links, and memory fills in less time than that |
| Stream a batch's answer | It helps one endpoint, and the usage still has to be kept |
| One bound for the node, and close the worst connections | Chosen. A closed connection is a lost answer, which every caller already handles |

"Worst" is bytes held times the time since the connection last made progress. By size alone, a prompt reader of one large answer would
lose to many small stuck ones. The product alone had a flaw too, found by working through the numbers: a 1 KB request that waits seconds for a
failover outscores a large young one. So connections that hold less than half the mean are spared.

Pipelined requests now run one at a time, which RFC 9112 demands of writes, and which leaves each connection one answer in the making.
A missing `Host` is still served, although that RFC says 400: hand-written health checks omit it, and one of our own tests did.

## Tried

On three nodes with 256 MB heaps, one was sent each of nine floods on 100 to 4,000 connections that never read: pages and usage on the binary port,
unfinished frames, heads and bodies, pipelined pages and scrapes, and two kinds of large batch. No node stopped, and the count
fell back each time the callers left. During four of the HTTP floods, other tenants' charges were lost or timed out after 4 s, on a busy
host, and were served again 3 s later. Memory is bounded, but the I/O threads' time is not shared out by tenant.

The first lingering close lost the last answer over TLS, because Netty's `closeOutbound` fails the writes that it still holds.
