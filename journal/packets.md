# Who sends each packet

## The problem

On [24 separate servers](rig-of-0.6.md) a node uses 0.8 of a core and its machine 2.2. The rest is packets, at about 40 µs each, and a node's threads wait for a core as long as they run.

One usual server's own sockets, in packets a second, under `brief-slice.json` at 8add8789:

| Sender | Before the split | After it | Is it needed? |
|---|--:|--:|---|
| Callers: requests | 13,092 | 16,664 | Yes. A connection has one every 30 ms, so gathering two would double the wait |
| The node: answers | 9,795 | 13,767 | Yes |
| Callers: bare acknowledgements | 4,332 | 5,709 | Only if no request follows within 40 ms |
| The node: bare acknowledgements | 3,186 | 4,214 | No, since an answer always follows |
| Peers, both ways: frames | 3,926 | 3,377 | Yes: at most one for each peer and turn |
| Peers, both ways: bare acknowledgements | 787 | 708 | Those of the quiet links |
| **All** | **35,118** | **44,439** | |

We had expected to find spare frames in Raft. Peers are only an eighth of the packets, and TCP's own are nearly a quarter.

## Why Linux sends them

This is from our knowledge of its TCP code. `experiments/tail/bare-acks.py` counts them.

1. It waits 40 ms for data to carry an acknowledgement, and no option lengthens that.
2. Once it has waited in vain, it acknowledges the next data at once. An earlier entry had put all the callers' packets down to the first rule.
3. When a second small packet is read before the first has been acknowledged, it acknowledges at once. That fits the node's count, which is about its requests less its answers.

## What was built

Clearing `TCP_QUICKACK` undoes the second rule. The Java client now does that before a request that follows 40 ms of silence (`DelayedAcks`), so a busy connection pays nothing.

| Callers' bare packets for each call | Before | After |
|---|--:|--:|
| The script, at 5 calls a second on a connection | 0.96 | 0.78 |
| At 18, as among 200 servers | 0.68 | 0.47 |
| At 33 | 0.60 | 0.42 |
| `bench` and a real node, 100 callers at 18, one run each | 0.72 | 0.46 |

In the last row that is 9% of all the packets between callers and the node.

## Not built

The third rule applies only if the read empties the socket. Peeking at a second request, and taking it only after the first answer, should save up to another 9%.
It needs two or three more system calls for such a request, and a call that Netty lacks. Holding the second request in the client saves two packets, but makes a quarter of the calls wait for another's answer. A simpler form was [built later](call-trace.md#quiet-reads).

## The hot leader's extra frames

On those servers the hot leader read 13,200 to 14,200 frames a second and wrote 17,300 to 18,300, and its callers sent 4,900 bare acknowledgements. A third of the frames have a resend, whose replay is ready at once.
It waited 2 ms for the rest of its frame, which is enough on loopback, but a commit took 6 ms there. The second answer then met the third rule.

A replay on a paced connection now waits up to 16 ms for the rest. New decisions wait no longer than before. We imitated those commits on one machine, with `hot-split.json` unsplit on three nodes, `--turn-micros 3000` and one I/O thread, twice in turn:

| A second | Before | After |
|---|--:|--:|
| Frames read | 12,668; 13,301 | 13,480; 13,040 |
| Frames written | 16,273; 15,388 | 13,567; 13,082 |
| Callers' bare acknowledgements | 3,666; 2,188 | 211; 253 |

That is 15% fewer packets. On loopback the I/O thread's CPU changed by less than the noise: 48 and 41% of a core against 40 and 43.

Each step of a move was also announced to every connection in a packet of its own: 62,000 to 79,000 in the 15 s after the split of `hot-split.json`. Only a fifth named a new leader. The others now wait up to 100 ms for an answer to go with.
