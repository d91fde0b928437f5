# Connections that are slow, unfinished or too many

## The problem

Five faults of 0.3.0 lay below the simulation, whose network carries whole frames and has no TLS, files or heap.

| Seen | Cause | Why the tests missed it |
|---|---|---|
| A peer's link was reset when over 34 KB came behind its handshake | What waited for the handshake's tasks had to fit in front of the next read | The echo test read 777 bytes at a time on the accepting side |
| 8,000 unfinished records ended a node with 128 MB | Only decrypted bytes counted as callers' memory | The floods ran without TLS |
| A leader 2 s away could not be reached over TLS | The client had 5 s for connecting, TLS and the hello, which are three round trips | The slow-node fault had been moved above TLS, so handshakes were always quick |
| 5,000 callers stopped a node that could open 4,096 files | `max-connections` took no account of that limit | Every test had the machine's large limit |
| An expired certificate left a node ready and silent | Nothing but a metric read the date | No test had a certificate that ends |

## Every cut

`DirectSocketSplitsTest` puts the JDK's `SSLSocket` at the other end, over a socket that gathers its bytes and cuts them. Each piece is read before
the next is sent, or the kernel would join them again. It cuts a whole connection at each single byte, at all bytes, and at seeded places in
streams with key updates, for both libraries, four roles and a resumed session. 150 seeds for each of the ten passed.

It also holds two smaller faults. BoringSSL answers a bad record with an alert, and reports the failure only on the next `wrap`, so the socket
stayed open. And text behind a handshake was dropped if the sender left while the tasks ran. With either put back, the test fails. At first
the random streams did not find the 34 KB fault when that was put back. Larger writes did not help, nor did holding up the reader. The JDK was resuming its
sessions, which skips the certificates and so the tasks. With a new host name for each connection, the third seed finds it.

| For what waits behind a handshake | Verdict |
|---|---|
| A larger gap in front of each thread's buffer | A hang-up makes Netty read although reading is paused, so no fixed gap is enough |
| Run the tasks on the socket's thread | The decision thread owns the peers' sockets, and would wait for each signature |
| **Join the rest and the next read in a new buffer, when they do not fit** | Once for a connection, and nothing for a frame |

## What TLS holds

A library also keeps handshake messages that span records, and shows nobody. So a connection counts its unfinished record, and all that the
library has taken since it last gave text. That costs an addition for each record and a comparison for each read. A connection to the peer port counts as a
caller's until it has shown a node's certificate.

A closed connection gives its memory back only when its thread's round ends, and a round could read 4,096 sockets of 16 KB. Rounds now have 256.
That was reasoned, not seen, and its effect on speed has not been measured.

The first fix passed with 8,000 callers and 128 MB. With 9,900 on the HTTP port the heap ran out before any had sent a record:

| Heap of an idle connection, from class histograms around 1,500 of them | Bytes |
|---|--:|
| HTTP, with the JDK's TLS | 10,480 |
| Binary, with BoringSSL | 4,425 |
| Peer port, before its handshake | 3,195 |

So connections may take half of the heap beyond 48 MiB. With 128 MB a node then took 3,751 of those 9,900, and went on.

## Files

| Option | Verdict |
|---|---|
| Refuse to start unless the limit covers `max-connections` | The default needs over 30,000, which many shells do not give, and few nodes use |
| Lower each port's bound to a fixed part | One busy port could use a quarter of what there is |
| Treat "too many open files" as a full disk | The node would live, but could not write its log while the callers stayed |
| **One room for all ports, with a part kept for each** | The same class bounds the heap |

The room is the limit less the node's own files, less an eighth to grow into. Own files are counted again every 5 s, but only while half of
the limit is in use, since counting reads a folder with an entry for each. The bound is applied on the accepting thread: the decision thread,
which serves peers, does not run during recovery.

## Slow links

The client now has 8 s for each of connecting, TLS and the hello. One longer timeout would have put "is this a node's binary port?" beyond a call's 10 s.

That passed at a round trip of 2 s, and only just: a forwarded call had 2 s too, and answers probably came within the 25 ms by which it may overrun. At 3 s,
18 of 40 workspaces had no decision in 75 s, and 19 without TLS. A longer fixed time would delay every `unknown` in an outage. Instead the router's
pings measure the round trip, and a forwarded call adds it once it passes 500 ms. All 40 are then decided, at 2.5 and 3 s.

The slow-node fault sits below TLS again, on peers' connections too. `DirectSocket` writes through the pipeline only while a delay is set, so
a node that is started for testing is otherwise as fast as any.

Handshakes had two pools. In the one that is left, callers' handshakes wait behind a node's own and its peers'.

## Certificates

A node does not start outside its certificate's time, or its authority's. A running node stays up, because its open connections still work
and a restart would not help; it is not ready, and says why every minute. It goes by the machine's clock, as TLS does, and not by the agreed time.
