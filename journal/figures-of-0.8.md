# Every run behind the figures of 0.8.0

[Performance](../docs/performance.md) sums these up. The runs on separate servers are in [their own entry](rig-of-0.8.md).

The runs are from several 32-core AMD EPYC VMs with one disk, which ran nothing else. Each comparison stayed on one VM. The builds ran in turn, in the order of the rows, and no run is left out. 0.7.0 is `80c6d829`.
The VMs have neighbours on their hosts. *Waited* is how many seconds all of a VM's cores together waited for the host in a whole round.

## The peak fell

The peak had last read 1.7 to 2.1 million decisions a second, below a published 1.8 to 2.3 from another VM. The yardstick's driver had changed since 0.7.0 too, so we compiled today's driver against each release's own client:

```sh
rm -r OLD/bench/yardstick/src && cp -r NEW/bench/yardstick/src OLD/bench/yardstick/
./tallyhall yardstick --systems tallyhall --connections 8,32 --rates 0 --seconds 5
```

Cells give thousands of decisions a second, the p99 in ms, and µs of CPU for a decision. Every counter matched its answers.

| Build | Waited | One limit, 8 clients | 32 clients | 40,000 workspaces, 8 clients | 32 clients |
|---|--:|--:|--:|--:|--:|
| 0.7.0 | 37 | 2,029; 41; 6.7 | 2,047; 226; 7.8 | 1,715; 40; 8.5 | 1,311; 631; 10.3 |
| `03724813` | 287 | 1,506; 33; 9.9 | 1,391; 297; 9.7 | 1,326; 42; 10.5 | 1,032; 766; 11.8 |
| 0.7.0 | 96 | 1,815; 28; 7.2 | 2,225; 322; 6.6 | 1,717; 33; 9.1 | 1,483; 383; 9.3 |
| `03724813` | 196 | 1,615; 29; 8.8 | 1,696; 191; 8.6 | 1,186; 108; 10.5 | 1,346; 528; 9.8 |
| 0.7.0 | 197 | 1,370; 40; 10.2 | 1,102; 844; 10.6 | 1,676; 45; 8.2 | 1,630; 594; 8.7 |
| `03724813` | 171 | 1,612; 33; 9.2 | 1,690; 200; 9.2 | 1,097; 112; 11.6 | 952; 1,024; 12.4 |

That is a loss of 11 to 31% in the medians, but the host took twice as much from the new build. So a second VM ran `experiments/figures/undo-by-the-clock.patch`, with 8 clients.
It samples the threads, and every 0.6 s undoes a random half of six suspects. 0.7.0 was timed for 12 s and the new build for 24, so the new build's stores were larger. The column of the first 11 s is the fair one, and is read from samples that are cut to 100,000.

| Build | Waited | Load | Thousands a second | In the first 11 s | µs | Ranges | Leaders moved | Decision; I/O; merge threads, % of a core |
|---|--:|---|--:|--:|--:|--:|--:|--:|
| 0.7.0 | 88 | One limit | 1,590 | 1,540 | 9.2 | 67 | 1 | 550; 493; 165 |
| | | 40,000 | 1,795 | 1,760 | 9.0 | 50 | 26 | 607; 514; 132 |
| Patched | 5 | One limit | 2,070 | 2,150 | 8.1 | 43 | 0 | 628; 574; 230 |
| | | 40,000 | 1,668 | 1,640 | 10.1 | 61 | 94 | 648; 544; 171 |
| 0.7.0 | 4 | One limit | 2,317 | 2,290 | 7.3 | 52 | 0 | 609; 584; 164 |
| | | 40,000 | 1,825 | 1,790 | 8.8 | 48 | 26 | 622; 531; 110 |
| Patched | 8 | One limit | 1,990 | 2,090 | 8.4 | 43 | 0 | 616; 548; 221 |
| | | 40,000 | 1,773 | 1,790 | 9.9 | 59 | 24 | 668; 575; 172 |
| 0.7.0 | 3 | One limit | 2,328 | 2,280 | 7.1 | 52 | 6 | 601; 583; 143 |
| | | 40,000 | 1,916 | 1,870 | 8.7 | 42 | 0 | 623; 570; 136 |
| Patched | 9 | One limit | 1,889 | 2,020 | 9.0 | 43 | 0 | 610; 561; 222 |
| | | 40,000 | 1,663 | 1,710 | 10.6 | 66 | 94 | 674; 593; 165 |

These are the rates with a change undone, over the rates with it. The last row switches nothing, and so shows the noise.

| Undone | One limit | 40,000 workspaces |
|---|--:|--:|
| The windows of [credits](credits-for-callers.md) | 0.98; 0.96; 0.97 | 0.97; 1.02; 0.98 |
| The beat's cap of 1 ms | 0.98; 1.01; 1.10 | 1.01; 1.01; 0.99 |
| A sync begins the next turn | 0.99; 0.93; 0.96 | 0.96; 0.98; 0.99 |
| Answers leave before a turn's second half | 0.97; 1.03; 1.04 | 0.99; 0.96; 1.00 |
| Entries stay 1 ms apart | 0.99; 0.95; 0.98 | 1.00; 1.00; 1.01 |
| [Quiet reads](call-trace.md#quiet-reads) | 1.03; 1.10; 1.02 | 0.99; 0.97; 0.99 |
| Nothing | 1.01; 1.01; 1.14 | 1.03; 0.99; 0.95 |

**On a quiet host the loss is about 9% on one limit and 5% on many, and we did not find its cause.** Nothing was changed for it.

- **All three guesses were wrong.** The hot limit had its final ranges before the timing began, and all nine lanes were busy. Undoing the credits or the shorter turns gained nothing, and those changes may even help.
- **Quiet reads copy each request twice,** and may cost one limit about 3%. That is within the noise, and they save packets on real servers, so they stay.
- **The cost is spread.** The decision threads and the I/O threads are as busy as 0.7.0's, for fewer calls.
- **Two leads are left.** On many workspaces the new build cuts about a third more ranges, and it moved leaders more often. It also fell further on the robbed VM, where [leaving robbed leaders](robbed-leaders.md) cannot help, since all nodes share the machine. Neither was tried apart.

## The finished build: the peak and the peers

One VM ran `hot-split.json` and then the peak in each round, again with today's driver for both releases and `--connections 8`. The peers ran after the first and second rounds of `848f1a6c`, with `--connections 8,32`. The cells are as in the first table.

| System | Waited | One limit | 40,000 workspaces |
|---|--:|--:|--:|
| 0.7.0 | 39 | 2,459; 20; 6.5 | 1,939; 25; 8.4 |
| `848f1a6c` | 4 | 2,441; 20; 6.6 | 1,987; 24; 8.5 |
| 0.7.0 | 183 | 2,321; 20; 6.7 | 2,135; 22; 7.6 |
| `848f1a6c` | 5 | 2,232; 21; 7.5 | 1,760; 30; 9.5 |
| 0.7.0 | 16 | 2,433; 19; 6.7 | 2,087; 22; 7.8 |
| `848f1a6c` | 12 | 2,187; 23; 7.5 | 1,884; 25; 9.0 |
| `postgres_pipelined`, 8 connections | | 554; 46; 17.1 | 492; 50; 19.4 |
| ...and 32 | | 444; 237; 22.5 | 367; 293; 25.7 |
| `valkey`, 8 connections | | 430; 97; 4.1 | 270; 130; 6.3 |
| ...and 32 | | 450; 348; 4.1 | 281; 475; 5.9 |

Nearly all of the waiting fell in `hot-split.json`, so these peaks are quiet ones. The medians are 8 and 10% below 0.7.0's, though the first pair shows no loss.
They are 4.0 and 3.8 times PostgreSQL's peak. It once reached [588,000](peers.md#calls-sent-when-they-are-due) on many workspaces on another VM, which would give 3.2. The rate held at a p99 of 10 ms was not measured again.

## The audited cases

`experiments/figures/measure.py CASE` has each command, and each build used its own generator. Every finished run had a complete audit, with no violation and no wrong denial. Waits are the hot workspace's, in ms. *Usual* is the median second's p99.
*Stolen* is the seconds that the host took during that case. The warm-up is untimed, and its worst second is given because it includes the cold start.

| Case | Build | Stolen | Median | Usual | Worst second | Which second | The others' worst | The warm-up's | CPU, µs | `busy` | Undecided |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `hot-split` | 0.7.0 | 34 | 5.2 | 11.5 | 25.0 | 25 | 21 | 86 | 113 | 0 | 0 |
| | `848f1a6c` | 2 | 4.4 | 10.2 | 18.3 | 17 | 15 | 35 | 116 | 0 | 0 |
| | 0.7.0 | 176 | 6.8 | 16.6 | 49.4 | 28 | 56 | 150 | 117 | 0 | 0 |
| | `848f1a6c` | 1 | 4.4 | 9.8 | 20.1 | 11 | 12 | 41 | 111 | 0 | 0 |
| | 0.7.0 | 14 | 4.9 | 10.4 | 30.7 | 20 | 16 | 63 | 114 | 0 | 0 |
| | `848f1a6c` | 2 | 4.5 | 9.8 | 15.7 | 25 | 12 | 54 | 113 | 0 | 0 |
| | `f91530f` | 3 | 5.1 | 36.2 | 1,884 | 25 | 688 | 1,860 | 164 | 328,761 | 0 |
| `retry-storm` | 0.7.0 | 67 | 8.6 | 21.2 | 4,686 | 21 | 76 | 4,620 | 100 | 2,548,578 | 0 |
| | `03724813` | 2 | 6.9 | 15.1 | 4,424 | 21 | 44 | 155 | 93 | 1 | 0 |
| | 0.7.0 | 1 | 7.1 | 13.6 | 4,555 | 21 | 41 | 168 | 92 | 710,476 | 0 |
| | `03724813` | 19 | 7.1 | 13.4 | 3,572 | 20 | 29 | 1,122 | 92 | 807 | 0 |
| | 0.7.0 | 4 | 7.5 | 14.5 | 4,456 | 20 | 61 | 151 | 87 | 627,486 | 0 |
| | `03724813` | 3 | 7.1 | 13.0 | 3,686 | 21 | 26 | 1,245 | 99 | 597 | 0 |
| `long-holds` | 0.7.0 | 19 | 28 | 58 | 7,242 | 83 | 2,687 | 245 | 123 | 1,884,379 | 0 |
| | `03724813` | 1 | 16 | 34 | 3,080 | 83 | 291 | 367 | 119 | 57,765 | 0 |
| | 0.7.0 | | | | Stopped after about 210 s, with no report | | | | | | |
| | `03724813` | 31 | 25 | 60 | Undecided | 78 | 688 | 403 | 125 | 410,914 | 9,904 |
| | 0.7.0 | 53 | 975 | Undecided | Undecided | 10 | 12,321 | Undecided | 125 | 37,736,436 | 429,140 |
| | `03724813` | 18 | 38 | 113 | Undecided | 78 | 1,036 | 9,306 | 121 | 1,238,063 | 2,993 |
| `last-drop` | 0.7.0 | 4 | 10.4 | 19.8 | 49 | 18 | 20 | 5,341 | 136 | 1,809,565 | 0 |
| | `848f1a6c` | 104 | 13.6 | 28.0 | 125 | 19 | 49 | 1,163 | 135 | 1,726 | 0 |
| | 0.7.0 | 108 | 13.4 | 27.3 | 74 | 19 | 41 | 1,974 | 137 | 95,919 | 0 |
| | `848f1a6c` | 36 | 10.6 | 20.5 | 157 | 18 | 75 | 2,998 | 142 | 4,475 | 0 |
| | 0.7.0 | 1 | 9.6 | 18.3 | 32 | 37 | 19 | 281 | 136 | 127 | 0 |
| | `848f1a6c` | 130 | 13.9 | 27.5 | 171 | 18 | 42 | 3,293 | 139 | 6,967 | 0 |
| `faults` | 0.7.0 | 2 | 4.1 | 10.3 | 138 | 16 | 256 | 2,507 | 128 | 114,695 | 0 |
| | `848f1a6c` | 13 | 3.9 | 10.4 | 31 | 16 | 26 | 930 | 135 | 45 | 0 |

- **`hot-split`:** the split begins in second 25, and the worst seconds from then on were 15.9, 18.4 and 15.7 ms, against 25.0, 49.4 and 21.1. The first version's own generator lagged by 47 ms at its p99, which is part of its waits.
- **`retry-storm`** was cut to 36 s to save time. Its backlog was gone 4.07, 2.67, 3.57, 2.77, 3.57 and 3.07 s after the stall, in the order of the rows.
- **`long-holds`:** from the split to the rollover, the worst seconds were 78, 183 and 383 ms, against 1,860 in 0.7.0's first run. The collapse comes about 30 s after the rollover, and is not traced. The generator then lags too, by 35 to 47 ms at the run's p99.
  The new build's last two runs also left 405 and 129 reads unanswered. 0.7.0's last left 93, and 28 of the others' calls. Its second run met our limit of 300 s for a round, so it has no audit.
- **`last-drop`** was cut to 40 s, so its budget runs out near second 19. **That second is worse than 0.7.0's in all three pairs,** also where the host took as much from both. The usual seconds follow the stolen time alike in both builds.
  We found this after the product was frozen, and did not trace it. The windows of [credits](credits-for-callers.md) are our first guess, since calls that wait for claims may fill them.
- **`faults`:** the freeze cost the hot workspace 31 ms against 138, and the others 15 against 256. The kill cost 23 against 98, and 26 against 101.

These ran on three nodes, on the VM of `faults`. Their audits were complete and clean, and nothing was undecided.

| Case | Build | Decisions a second | Median, ms | p99, ms | CPU, µs |
|---|---|--:|--:|--:|--:|
| `light` | 0.7.0 | 19,865 | 1.83; 1.68; 1.74 | 6.1; 4.4; 4.3 | 362; 367; 360 |
| | `848f1a6c` | 19,865 | 1.60; 1.90; 1.55 | 6.9; 7.5; 5.9 | 158; 189; 154 |
| `http` | 0.7.0 | 185,513 | 5.0 | 13.1 | 81 |
| | `848f1a6c` | 211,839 | 4.4 | 11.5 | 68 |
| `batches` | 0.7.0 | 843,883 | 12.3 | 33.8 | 17.9 |
| | `848f1a6c` | 904,686 | 12.0 | 21.6 | 13.2 |

## The clients

`experiments/figures/clients 3 7600` ran each release's clients against its own three nodes. Each program checks that the closing usage equals what was allowed.
Cells give decisions a second, the median and p99 in ms, and the client's µs of CPU for each.

| Client | At once | 0.7.0 | `848f1a6c` |
|---|--:|--:|--:|
| Java | 2,000 | 302,962; 5.9; 16; 4.8 | 326,620; 5.1; 15; 4.2 |
| Node.js | 2,000 | 70,024; 28; 55; 20 | 81,218; 23; 52; 18 |
| Java | 1 | 1,039; 0.83; 4.5; 215 | 1,055; 0.86; 2.8; 234 |
| Node.js | 1 | 629; 1.39; 5.2; 505 | 605; 1.50; 4.3; 521 |
| Python, async | 1,000 | 21,640; 46; 69; 46 | 17,574; 54; 88; 57 |
| Python, async | 1 | 578; 1.59; 4.4; 577 | 669; 1.36; 3.8; 519 |
| Python, blocking | 200 | 4,921; 38; 83; 248 | 6,261; 31; 57; 195 |
| Python, blocking | 1 | 628; 1.43; 4.2; 618 | 707; 1.31; 4.2; 552 |

Single runs rank nothing. Java ran first, on a new cluster, and all the programs were still compiling or warming in so short a run.
