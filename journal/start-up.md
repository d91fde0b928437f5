# A restart under load

## The problem

`variants/restart-all.json` kills four nodes under 40,000 requests a second from 730 callers, with TLS. The first decision came 4.5 s after the restart, and the backlog
lasted 9 s or more. The goals were 3 s and 5 s.

## Where the time went

A log of class loads and a profile of one node, alone on four cores of a shared machine, with 70 MB of log files:

| Stage | Seconds | Why | Change |
|---|--:|---|---|
| JVM and command line | 0.45 | Every command's options were read | Only `node` is built: 0.35 |
| Credentials | 1.0 | Two TLS providers, a signed jar, and a key store that encrypted the key four times over | They are read beside the replay, into a cheaper store |
| Metrics, sockets, JSON | 0.6 | Class loading | JSON is loaded beside the rest |
| Reading the log | 1.2 | **Not the replay.** The search for frames wrapped a new buffer around each unused byte | A plain loop skips to the next possible marker: 0.15 |
| Applying, services, ports | 0.4 | | |

The ports opened after 3.4 to 3.6 s and 10 s of CPU. They now open after 1.6 to 2.1 s and 5 s of CPU. The stages' figures are from one log of each build.

The rehearsal took a core, and the optimizing compiler, while callers came back. A restarted node now plays it only after 15 calm seconds. Until then the compiler also keeps its priority.
With a small heap it is skipped, since it could only run before serving.

## Result

On a quiet 32-core VM, old and new in turn. Every audit was clean, and nothing was undecided.

| Seconds from the restart | `62d9cf90` | `28195b76` |
|---|--:|--:|
| The last node's ports open | 4.4; 4.6; 4.3 | 2.8; 3.2; 3.3 |
| First decision | 4.7; 4.6; 4.3 | 3.6; 3.7; 3.7 |
| Backlog gone | over 10; 10.0; 9.2 | 6.2; 6.4; 6.7 |

**Both goals are missed.** The backlog now drains at 150,000 to 180,000 a second, where the old build stayed near 55,000 for three seconds.
The ports open about a second later than on a node alone, probably for the longer replay. Then up to a second passes before the first decision. We did not take that second apart.
The node's scrape of its own metrics ran in it, cold, on the thread that accepts peers. That now waits for the rehearsal too, which gained nothing: one run of `5e9eeb4e` took 3.9 s and 6.7 s.
Nor did we measure what the later rehearsal costs a loaded node, whose compiled code it may throw away.

## Trials that lost

| Trial, on the node alone | Ports open, s | Verdict |
|---|--:|---|
| As kept | 1.6 to 2.1 | |
| JDK 25's ahead-of-time cache | 1.6 to 1.8 | Under ZGC it keeps no lambdas, and it skips signed jars |
| A dynamic class archive | 1.4 to 1.6, against 2.1 in the same minute | The best next step, and not built |
| A third compiler thread | 2.1 to 2.2 | No gain |

An archive fits only the JDK that made it, so a release cannot ship one. The JVM writes its own only at a clean exit, which a power cut lacks, or in a pause of the running node.
A node would have to train one in a child process, and find a safe place for 40 MB of code.

## A second look

A profile of one restart shows no single cause. A node loads about 9,000 classes, and of its 7 s of CPU the compilers take 2.9 and the collector 0.6.
A timeline of three nodes shows no timer in the second after the ports open, either. The first turn, the handshakes, the election and the first entry each take 0.1 to 0.3 s of cold code.

JSON, the sockets and the C functions now load beside the command line, which took the main thread from 1.0 s of CPU to 0.65. Peers are accepted on a thread of their own, and a client dials a node that stays away every 200 ms and not every 50.
None of that shows in the whole. These runs are from two 32-core VMs, whose times vary by a fifth.

| Seconds from the restart | Ports open | First decision | Backlog gone |
|---|--:|--:|--:|
| As kept | 2.4 to 3.3; 2.6 to 3.5 | 4.3; 3.9 | 6.9; 7.3 |
| With a dynamic class archive | 1.6 to 2.0 | 2.9 | 5.6 |
| With an ahead-of-time cache | 2.0 to 2.3 | 2.9 | 5.9 |

**Both goals are still missed.** An archive would just meet the first, and not the second. We did not build it in, for the reasons above; training one took 15 s on three cores.
To try it, start a new node once with `-XX:ArchiveClassesAtExit=FILE`, stop it, and then give every node `-XX:SharedArchiveFile=FILE`.

| Trial that lost | Result |
|---|---|
| No verification of classes | It seemed to save a fifth in two runs. In turn and three times, it and the loading above together saved 3% of the CPU |
| The rehearsal's opening beside the replay, to link the code early | The first decision came after 3.8 and 3.3 s, against 3.4 without |
| A first heap of 256 MB | No gain |

## The archive, built in

`ClassArchive` makes a static archive where it will be used. A child JVM runs three nodes on loopback and lists the classes that they load, and a second one writes 62 MB from that list.
That took 17 to 19 s on a crowded machine, at the lowest priority. A lock, a sync and a rename make it safe beside other nodes and power cuts, and the JVM checks its sums.

| Option | Verdict |
|---|---|
| The JVM's automatic archive | It is written only at a clean exit |
| A dynamic archive | It needs the JDK's own archive, which a runtime from `jlink` lacks |
| The ahead-of-time cache | No faster above, under ZGC |
| The real node's list of classes | An image's build has no real node |
| **A static archive from a trial** | Chosen |

Netty's builder for the JDK's TLS also loaded about 500 classes of Bouncy Castle, whose signed jars no archive takes. We now build that context ourselves.

| One empty node with TLS, twice in turn | Ports open, s | CPU, s |
|---|--:|--:|
| Before | 1.7; 1.5 | 6.1; 5.5 |
| Without that builder | 1.8; 1.6 | 5.8; 5.4 |
| And with the archive | 1.0; 1.1 | 3.7; 3.9 |

These are single runs of `restart-all`, cut to 32 s, on one quiet 32-core VM. The build had probes, and the audits were clean.

| Seconds from the restart | Ports open | First decision | Backlog gone |
|---|--:|--:|--:|
| With the archive | 1.5 to 2.0 | 2.7 | 5.6 |
| **And the rehearsal's opening and a handshake beside the replay** | 1.3 to 1.8 | 2.0 | 4.9 |
| The archive, the handshake and six compiler threads | 1.9 to 2.1 | 3.4 | 6.0 |

So the opening, which had lost without an archive, was kept. It has not been timed on four real cores, where it competes with the replay.
The measured handshake probably stopped at its first delegated task, and the kept one runs to its end. Reading the folder, at 0.7 to 1.3 s, is now the longest stage.

## Short commands

`status` took 2.0 to 2.4 s on eight crowded cores, nearly all of it in loading and setting up classes. The goal was a third of that. These ran in turn, two or three times.

| | Seconds |
|---|--:|
| 0.7.0 | 2.4; 2.1; 2.3; 2.4; 2.0 |
| Only the named command's options are read | 1.6; 1.4 |
| ...with an ahead-of-time cache; with a class archive | 1.0, 1.1; 1.0, 1.1 |
| **...with JSON and HTTP loaded on other threads instead** | 1.3; 1.2; 0.9 |
| ...and the nodes' class archive too; one of its own | 1.3, 1.2, 0.9; 1.1, 1.2, 0.9 |

That took half. The archives save CPU but little time beside the threads, so none is used. Picocli's classes are too old a format for the cache, and the longest step left is to set up Jackson's mapper.

A log of class loading then showed the last class at 0.36 s, in a process that lived for 0.69. At its exit the JVM waits up to 0.3 s for threads in native code, and a virtual thread's socket leaves a poller there.
Requests now run on platform threads. These ran in turn on three quiet cores.

| | Seconds |
|---|--:|
| 0.7.0 | 1.65; 1.48; 1.56; 1.64 |
| With virtual threads | 1.01; 0.98; 0.93; 0.94 |
| **With platform threads** | 0.62; 0.52; 0.62; 0.44 |

That is 0.36 of 0.7.0's time, and six later pairs gave 0.39, so **the goal is narrowly missed.** Putting the needed jars first, naming the logger's provider and compiling less each changed nothing that we could see.
