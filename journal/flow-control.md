# Flow control: pace, windows and joined resends

## The problem

On 12 servers of 4 cores, with every caller on its own connections, `hot-split.json` failed all eight runs of `ef508bb`. Two had worst seconds
of 1 and 9 s, and six left 5,000 to 907,000 requests undecided. A collapsed leader refused a million resends a second and decided 9,000.
Every timeout made another packet, and the kernel's work for packets took the cores that would have decided. Before any collapse the hot
leader's machine already handled about 240,000 TCP segments a second, counting its tunnel's.

## What was built

This is the design of 0.2.0. [Frames](frames.md) has what changed in the pace since, and answers most of "What is left".

- **A pace.** An I/O thread counts frames. Above 25,000 a second, or fewer when it is over 30% busy, it asks its connections to write less often,
  by feedback, up to once in 16 ms. Answers leave at the same pace, or as soon as the connection is owed none.
- **A window** for each connection. The rest waits in the client, in the same `FairQueue` that a range uses, and is dropped there when its time runs out.
- **Joined resends.** A charge, reserve, commit, release or record waits for an identical one that is unanswered at the same node, for a second at most.
- **One limiter**, in `core/node`, so that the simulation runs it, with rooms as small as 2. It and the client share `FairShares`. The count of a socket's
  lag, the second queue for floods and the range's own size limits are gone.

A joined resend may share only an answer that cannot have changed since it was given. An open hold can: a hedge through another caller may have been
answered and committed meanwhile. So a reserve that joins after its original has left is sent once the original is answered. The simulation did not catch
that rule's removal in 400 seeds, so `SendWindowTest` guards it.

## Measurements

All on those 12 servers and 8 generators of 4 cores, with TLS and `--rehearse 10`. Each line is one run, most of them cut to 40 or 45 s. Every audit was
clean and **nothing was undecided in any run**. Their processors were slow and uneven, one losing up to 60% of a core to its host, and the builds also differ
in the ledger and in placement. Differences under a factor of two mean little.

| Build | Hot p99, ms | Worst second, ms | Neighbours' worst second, ms |
|---|--:|--:|--:|
| Pace up to 8 ms, windows and joins; one generator thread | 901 | 4,063 | 991 |
| ...with the new table for holds, and three generator threads | 737 | 1,729 | 155 |
| ...14,000 frames a second, pace up to 16 ms, turns of 1.5 ms, delayed acknowledgements | 485 | 1,540 | 223 |
| ...12,000 frames, replica sets, answers at the whole pace, compilers at low priority | 434 | 733 | 153 |
| ...self-clocking in place of the pace, under a profiler | 444 | 2,261 | 185 |
| Pace by how busy the thread is, turns of 1.2 ms, delayed acknowledgements | 457 | 987 | 255 |
| ...with two I/O threads, and no delayed acknowledgements | 1,368 | 2,998 | 177 |
| **As kept** (`72842e5`), two whole runs | 614, 967 | 1,491; 3,047 | 444, 322 |
| ...self-clocking (`experiments/self-clocking.patch`), cut to 40 s | 322 | 733 | 204 |

The collapse is gone. The goal of 100 ms in the worst second is **missed** by a factor of 15 to 30.

## Pacing against self-clocking

Self-clocking allows one unanswered frame on a connection. These runs do not separate the two for the hot workspace: each won one pair. It made the
leader's I/O thread busier (77% against 63%, with 16,000 packets out a second against 11,000), and the neighbours' usual p99 higher (25 ms against 18),
since a request waits for the one before even on an idle node. It also needs a timer, or a stalled workspace holds up its whole connection. We kept the pace
for those reasons, not for the worst second. The question deserves more runs.

## Wrong guesses

- **That one refusal should cut every window to an equal share.** A request that has waited in the client arrives with less time, gets less room, and
  is refused, so the windows stayed at their floor. The room also counts only time inside the node, while a window must cover the pace and the network.
  The windows are now cut only when refusals outnumber answers, and their floor is doubled. We reasoned this from the code; the runs after it were no better.
- **That acknowledgements were a large part of the packets.** Turning `TCP_QUICKACK` off on peers' and callers' sockets saved 3 to 13% of the generators' segments and nothing
  that we could tell from noise on the servers, so it was removed.
- **That a second I/O thread would relieve the first.** It was the worst run, though placement moved the hot range's leadership seven times in it.
- **That the generators had room.** With one thread their own lag had a p99 of 23 ms after the split. They now take two on four cores.

## What is left

1. **The unsplit range has no headroom there.** With commits and resends it gets 130,000 calls a second, which cost about 5 µs each on the I/O thread and
   4 on the decision thread. A compilation, a merge or an old collection takes half a core for a second, and then callers time out and back off. The profile is flat:
   filter probes 14% of the I/O thread's Java time, SHA-256 9%, the latency histogram 5%, TLS about a fifth. Only rows in place of objects would change it much.
2. **The spread after the split takes 8 to 10 s**, during which the three first replicas stay at 260 to 300% of their 400.
3. **After the spread, a usual second's p99 is 40 to 60 ms.** Each caller then sends about 50 requests a second to each server, so every request is a frame
   of its own, and no pace of a few milliseconds can join them. All 12 servers are over 60% busy with 13,000 calls a second each.
4. Callers that obey no pacing are refused before decoding, and a repeated refusal takes four bytes on version 2. They are not held back by reading less.

## A flood that the limiter never sees

Under `variants/flood.json`, nodes of one core decided nothing in time from the flood's second second until the run ended, and refused nothing either. The I/O thread was the slow part.
It admitted all that it read, the decision thread kept up, and so the limiter never filled, while the backlog grew in the sockets. Every request had outlived its caller before it was read.
Removing the count of a socket's lag had been a mistake for callers that no window bounds.

A version 1 connection whose reads keep coming back full, for about a quarter of a request's timeout, is now refused unread until a read comes back short. Settlements are exempt.

| Goodput as a share of its peak; `--scale 0.6` on one shared 32-core VM, old and new in turn | Before | After |
|---|--:|--:|
| Each node confined to one core | 1%, and none after the flood | 63%, 81%, and normal a second after it |
| `-XX:ActiveProcessorCount=4`, so one I/O thread | 45% (under a profiler), 97% | 96%, 98% |
| All cores, at scale 1 | | 91% |

In the last two rows the ramp ended below the capacity, so the peak fell inside the flood, which was only two to three times that peak.

### Any caller beyond its window

That rule left version 2 alone, whose sockets may be behind for good reason, by a window at most. So a caller that claimed version 2 and ignored its window could still starve a node.

| Option | Why not |
|---|---|
| Refuse a connection with more unanswered requests than its window | It never fires. The node reads only as fast as it answers, so the excess is in the socket. |
| Ask the kernel how much is unread | Most of a flood's backlog is in the sender's buffers. |
| Apply the old rule to every connection | An obedient caller with a large window would be refused, though it would have waited if asked. |
| **Cut the window first, and refuse if the socket stays behind as long again** | Chosen. An obedient caller stops sending; if its socket is still behind then, those requests are stale anyway. |

A connection that outlasts a cut is refused at the old threshold for the next five seconds, so a lasting flood is treated as before. Only the last option was built.

| `flood.json` at scale 0.25, flood of 4 times the peak; three nodes sharing one core | Goodput in the flood, as a share of the peak | Seconds 10 to 23 with nothing decided in time |
|---|--:|--:|
| Unpaced in version 1, 0.3.0 | 73% of 76,588/s | 2 |
| Unpaced in version 2, 0.3.0 (no guard) | 0% of 60,714/s | 12 |
| Unpaced in version 2, with the cut | 36% of 39,248/s | 1 |
| Java client, 0.3.0 | 78% of 85,995/s | 3 |
| Java client, with the cut | 87% of 75,607/s | 1 |

These are single runs on a busy shared VM, and the nodes were still compiling, so the peaks differ twofold. They show that the lasting starvation is gone.
They do not show whether the cut does as well as the old rule did, or what it costs obedient callers. A first try with a whole core for one node showed nothing: the generator gave out first.
