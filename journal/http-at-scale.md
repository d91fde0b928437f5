# HTTP batches on 24 servers

## The problem

When the callers of `brief-slice.json` sent HTTP batches, as the Python and TypeScript clients do, three runs on the rig of 24 servers left 28,776, 72,656 and 1,335,534 calls undecided.
A mean server's two I/O threads ran or waited for a core for 142 to 154% of a core, against 86% under the binary protocol. The goal was nothing undecided, and waits within 1.5 times the binary protocol's.

**That goal is missed.** The storms of connections are gone, and the last run left 9 calls undecided. But the usual trip is so near the hot callers' timeout of 100 ms that any trouble still costs seconds.

## Where the time went

| Share of the I/O threads, over all servers | Before | After, in a run under strain |
|---|--:|--:|
| Sending and receiving, in the kernel | 22% | 19% |
| Interrupts, sleeps and wake-ups | 15% | 16% |
| TLS, with Netty's handler | 14% | 10% |
| HTTP's heads, its encoder and the connection | 10% | 8% |
| Reading JSON, building requests and hashing | 9% | 10% |
| The router, and the calls' bookkeeping, which includes most of writing JSON | 16% | 22% |
| Serving forwarded calls as a leader | 6% | 9% |

No method took over 2%. Three other findings explain the failures:

1. **The cost follows packets, and not calls.** At a tenth of the load the threads were nearly as full as at the whole. A batch has about seven calls, for as many leaders, so each became a frame on one of 46 links. A batch was also answered in three or four writes.
2. **A slow node made connections, and connections made it slower.** Each unanswered batch needs a connection of its own. The JDK's handshakes took a fifth of a core, in cold code, and the batches behind them timed out. Callers then hung up, and all went to the next node in the list.
3. **Callers stayed on a robbed server.** It has 4% of the calls, so it sets the p99. A binary caller leaves it together with its ranges.

## The limit

A binary call of the fleet takes about 22 ms there. An HTTP call adds a round trip of 4 ms, two more wake-ups of 3 ms together, 7 ms in its client's batch, half a round of 4 to 6 ms, and at least 3 ms for the rest of its batch.
That is 43 to 45 ms, or twice the binary median. So 1.5 times cannot be reached by gathering. Without gathering, the servers are full.

## What was built

| Change | What it gained alone | What it costs |
|---|---|---|
| **The HTTP port uses BoringSSL, on the binary port's direct socket** (`HttpSocket`, `ResponseWriter`) | At about 4,400 new connections a second, a server's handshakes took 8% of a core in place of 23%. The runs were on different machines | A half-closed caller needs the rule below |
| **Requests run in rounds** (`RequestRounds`), and a small batch's lines wait for two | A server's frames fell from 4,600 a second to 3,300 at 8 ms, and to about 2,300 at 12 ms. Its partial answers fell from 4,100 to about 500 | Half a round, or 6 ms |
| **A robbed or fuller node asks its callers to leave** (`HttpLoad`, `CallerBalance`) | One build left 74,358 calls undecided without it and none with it, but on different machines. With it, a robbed server had no callers, and a quick one 33,000 calls a second | Callers behind a proxy do not move |
| **Each client has its own order of nodes** | Not measured alone | |
| **A client leaves for refusals only once they match its decisions.** A nearly full node also asks four callers at a time | The cold start's storm fell from 13 s of 3,000 connections a second to 3 s | A node that fails only a minority of a client's calls is kept |
| **A client with a timeout under 1 s does not hang up** | The real clients opened 3 to 5 connections in place of 102 to 119; see below | It leaves a silent node after 0.5 s, and not after one timeout. A call that is still connecting ends in doubt |
| **Such a client sends a call only while a round trip fits,** and a reserve's resend travels at once | With kept answers, and no lingering in large batches, 9 calls undecided, where the build before had 1,155,908 on the same rig. One run each | Such a call can end `busy` after a quarter of its timeout |

**The kept answers are not in the product.** In `experiments/http-keeps-slow-answers.patch` a node keeps for 2 s the answer to a forwarded charge that took over 40 ms, and gives it to the resend.
The last run below had that patch, and no run has had the product without it. Measured alone later, it [did not help](impatient-http.md), and nor did telling the node the timeout.

BoringSSL sends nothing once it has read the caller's `close_notify`, which is why [it lost before](http-batching.md#native-tls). The socket now opens no TLS record while it owes an answer, so that alert is read only after the last answer has been sealed.

The length of a round was chosen inside single runs, by changing it every 4 s. Each cell is a mean of a few seconds before the split.

| For each link; lingering, in rounds | I/O threads, running and waiting | Segments sent | The hot median, ms | The fleet's |
|---|--:|--:|--:|--:|
| First run: 0.35 ms; 2 | 61 and 52% | 47,000 | 33 | 46 |
| 0.35 ms; 4 | 60 and 51% | 46,000 | 33 | 51 |
| **0.6 ms; 2** | 57 and 44% | 40,000 | 33 | 44 |
| Second run: 0.4 ms; 1 | 66 and 55% | 49,000 | 45 | 47 |
| 0.6 ms; 1 | 62 and 52% | 42,000 | 40 | 49 |
| **0.6 ms; 2** | 61 and 53% | 43,000 | 41 | 56 |

On three nodes, rounds of 1.2 ms gained nothing, and on a quiet host they took single calls from 238,000 a second to 205,000. So there are none under 2 ms.

## Every run

Sets A and B are the first machines, and C and D later ones, on which every build did worse. The binary protocol had a median of 20 to 34 ms, a usual p99 of 61 to 92 and worst seconds of 219 to 2,900 in the same hours. Waits are the hot workspace's, merged, in ms.

| Set | Build | Median | Usual p99 | Worst second | Undecided, in all groups |
|---|---|--:|--:|--:|--:|
| A | Before | 63 | 226 | 5,276 | 28,776 |
| D | Before | 6,423 | Undecided | Undecided | 1,335,534 |
| A | Rounds, and callers asked to leave, on the JDK's TLS | 471 | 14,647 | Undecided | 400,451 |
| B | Rounds and BoringSSL; callers stay | 188 | 8,290 | Undecided | 74,358 |
| A | ...and they are asked to leave | 46 | 90 | 250 | 0 |
| B | The same | 54 | 142 | 281 | 0 |
| A | A truer generator, whose resends ask again for a hold | 10,289 | Undecided | Undecided | Over 1.3 million |
| B | The same | 65 | 227 | 7,504 | 0 |
| C; D | ...and that hangs up as the clients did | | | | Both collapsed, with no report |
| C | No hanging up; kept answers, and a trial of polls of replicas | 65 | 606 | 4,293 | 7 |
| D | The same | 1,139 | Undecided | Undecided | 319,280 |
| C | No polls; a reserve's resend travels at once | 10,617 | Undecided | Undecided | Over 1.1 million |
| D | The same | | | | It collapsed, with no report |
| C | The caller tells its timeout, in two variants | | | | Both collapsed, with no report |
| D | The first of those | 50 | 115 | 362 | 0 |
| C | **A call is sent only while a round trip fits; kept answers** | 76 | 1,317 | 12,452 | 9 |

Every audit that was merged found no violation and no wrong denial.

**The two best rows flatter the product.** Their generator gave a retry the late answer of a reserve or commit. The clients may not, since a hold's state must be current. The rows marked "Before" have the same advantage.
A caller that simply waits, as the clients do with their usual timeout of 10 s, should fare about as those two rows do. That was not run.

## The real clients

`experiments/http-cost/impatient.mjs` and `impatient.py` reserve and commit with a timeout of 100 ms, and repeat each call under its key. Three nodes on ten quiet cores had 60 ms added to each sync for 3 of the 8 s.
Each closing usage equalled the commits. These are two runs each, in turn, of the first version of keeping requests open.

| | Before: connections | p99, ms | After: connections | p99, ms |
|---|--:|--:|--:|--:|
| Node.js, 2,000 a second | 119; 112 | 2,089; 1,522 | 5; 3 | 1,383; 2,472 |
| Async Python, 400 a second | 102; 114 | 733; 1,161 | 4; 4 | 807; 1,755 |

So the connections are kept, and the tail is no shorter. While a trip takes longer than the timeout, no reserve is heard.

## Wrong guesses, and what lost

- **That JSON or batches' sizes were the cost.** The profile is flat, and mostly cache misses.
- **That moving callers would help by itself.** On the JDK's TLS it made a storm of 4,000 handshakes a second that lasted for 40 s.
- **That a request need stay open only at a node that is known to work.** A new client knows of none. When a handshake took over 100 ms it hung up, moved on and began another, for good: 20,000 connections a second.
- **That a reserve's resend should join its original and then ask again.** The second trip has only what is left of the timeout, and the next resend joins that one late in its turn.
- **That the node should be told the caller's timeout** (`experiments/http-tells-its-timeout.patch`), and treat it as a binary caller. It gave the best run on slow machines. But each batch then ends at its timeout, and nothing holds a client back.
  In another run the servers took 55,000 calls a second each, and the neighbours failed too. It needs a window for each caller.

## What stands in the way

1. **A hold cannot be heard once a trip passes the caller's timeout,** and the usual trip is two thirds of 100 ms. Unheard calls come back, and keep the trip long.
2. **The HTTP path starts cold.** The rehearsal does not play it, and the compiler takes half a core for the first ten seconds of a light load. Slow servers are 90% occupied meanwhile.
3. **The decision thread's own core** leaves the I/O threads three, with the kernel's packets. They waited for 66 to 74% of a core in the later runs and 51 to 56% in the earlier ones, but the machines changed too. It was not tried apart.
4. **Each I/O thread has its own links.** One link for each pair of nodes would halve the frames, or the round.
