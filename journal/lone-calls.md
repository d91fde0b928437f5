# The cost of a lone call in the HTTP clients

Most callers make one call at a time, from Python or Node.js. A bare socket does that for 59 to 74 µs of CPU, but the clients of 0.5.0 took ten to twenty times as much.
Nearly all of it was `fetch` and httpx.

The trials below used `clients/bench/charge.*` on a shared machine with a load average of 10 to 22, so runs differ by a third. Each figure is one run.

## Node.js

| Transport | CPU of a lone call, µs | With 32 callers |
|---|--:|--:|
| `fetch` | 624; 686 | 46; 44 |
| **`node:http`** | 183 | 19 |

The client uses the global agent, which keeps connections alive and obeys the usual proxy settings. A replaced global `fetch` is no longer called, which also ends the trouble with frameworks that cache in it.

## Python

| Blocking client | CPU of a lone call, µs | Async client |
|---|--:|--:|
| httpx | 1,318; 872 | 348; 331 |
| **A socket and h11, with request heads cached** | 402; 514 | 284; 374 |
| A socket and llhttp (`experiments/python-llhttp.patch`) | 450; 356 | 260; 262 |

I expected h11, which is pure Python, to be most of what was left. llhttp saved only about 60 µs, and it would add a compiled dependency, while h11 comes with httpx. Both clients now share one reader of HTTP.

The rest is mostly four wake-ups between the caller, the thread that owns the batcher, and the connection's thread. A lone caller could send for itself and skip them all. That was not built:
a signal's exception could then leave the batcher half changed, and gevent's sockets cannot change threads. An earlier prototype ran the blocking client on an event loop, and took 550 to 720 µs.

## On a machine of its own: a miss

The aim was 600 µs. On an idle 32-core VM, [the figures](figures-of-0.6.md#the-clients) of a 5 s run miss it in Node.js, and once in three in blocking Python. I had expected an idle machine to give less than the trials above.

Node.js makes only about 2,200 calls in such a run, and is still compiling. These ran on two crowded cores, against one node:

| CPU of a call in Node.js, µs | Calls 1 to 600 | To 2,200 | To 3,800 |
|---|--:|--:|--:|
| The client | 705; 530 | 489; 410 | 208; 257 |
| Bare `node:http` | 582; 375 | 428; 305 | 266; 166 |
| A bare socket, which parses nothing | 120; 68 | 110; 77 | 45; 38 |

So about three quarters of a young process's cost is `node:http`, and a profile showed no function of ours above 2%. Only an HTTP client of our own would change that.
It was not built, since it would lose the global agent, with its proxies and tracing.

Longer runs took turns on twelve reserved cores of a busy machine, against one cluster of three nodes. Node.js took 487, 314 and 326 µs over 30 s, and blocking Python 1,014, 469 and 623 over 15 s.
So a warm Node.js meets the aim, and blocking Python does not do so reliably. Its next step would be to let a connection's thread end its own batch, which saves one of the four wake-ups. That was not built.

## The gap behind an unanswered batch

A batch waited 4 ms for each unanswered one. The trial did not count the first two, on three nodes.

| | With the gap | First two free |
|---|--:|--:|
| Node.js at 1,000 calls a second: median, ms | 3.7; 2.6; 2.2 | **1.5; 1.6; 1.1** |
| ...CPU, µs | 311; 314; 325 | 338; 297; 242 |
| Python, 4 threads: median, ms | **3.8; 4.0; 3.1** | 3.7; 2.7; 2.5 |
| ...CPU, µs | 556; 610; 549 | 1,059; 843; 818 |
| Python, 32 threads: calls a second | 3,704; 3,656; 4,236 | 2,732; 2,992; 4,132 |

Node.js took the change. Python did not, since its smaller batches cost half as much CPU again.

## Clients that pile on one node

A client stayed with a node until it failed, so after a rolling restart all were on the first. Choosing the next node at random would not cure that: by calculation three nodes end with 62%, 38% and none.
Going back on a timer would cost a batch its timeout every 30 s while a node is silent. So a client probes its first node, and goes back only when that is ready.
