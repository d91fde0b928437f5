# Every run behind the figures of 0.8.0

[Performance](../docs/performance.md) sums these up. The runs on separate servers are in [their own entry](rig-of-0.8.md).

Each table comes from a new 32-core AMD EPYC VM with one disk, which ran nothing else. The builds ran in turn, in the order of the rows, and no run is left out. 0.7.0 is `80c6d829`.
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
