# The cost of the generator

## The problem

With 8 nodes and the generator on all 32 cores of one machine, the worst second of `hot-split.json` had gone from about 60 ms at `ef508bb` to
270 to 450 at `dd9c820`, and the report often blamed the generator's own lag. Its waits count from intended start, so whatever delays a lane looks like a slow service.

"Quiet" figures are single runs of 38 s on a 32-core AMD EPYC VM that ran nothing else. The others are from a like VM with a load average of 30 to 60, where only CPU times
mean anything; those builds ran side by side.

## The roofline

After the split each of 264 callers has a connection to each node, so nearly every call is a packet each way. Half of the lanes' time was in the kernel: 37% writing, which
on loopback includes delivering the packet and waking the node, and 10% reading. Starting a call, routing and auditing were a third. With 145,000 calls a second the
generator takes 4 cores before the split and 6.5 after it, and only fewer packets could halve that. So the aim was no stalls, not much less CPU.

## Each change by itself

| Change | Measured | Kept |
|---|---|---|
| Lanes sleep on their own beat of 250 µs and then poll, in place of a pacer thread that woke them every 150 | Quiet, before the split: lanes 3.9 cores against 4.8 when packets wake them, and the nodes' I/O threads 3.5 against 3.8. The neighbours' median rose from 1.6 to 2.0 ms. The pacer had taken 0.3 cores more | Yes |
| Six lanes that spin | Lag near 0, medians 0.6 ms lower, but 6 cores at any load | No |
| Six lanes in place of twelve | 85% busy after the split, with a lag of 40 ms | No. A frame is now priced at 30 µs, not 18, which gives 16 |
| Timers in arrays, not rings | `LaneCost`, an arrival: the lane 5.1 µs against 4.9, the collector 0.75 against 0.89. Within the noise | Yes |
| A waiting hold is 15 objects, not 23 | The lane 4.9 µs against 5.1, the collector 0.55 against 0.75. Repeats differ by as much | Yes |
| Reading a slot's holds ahead (`prefetched-holds.patch`) | 5.0 and 4.6 µs against 5.1 and 5.0 | No: too little for code that must mirror the objects |
| Generational Shenandoah with huge pages | 4.6 and 4.5 µs against 5.1 and 5.0 in two pairs, and 5.1 against 4.6 in a third | No |
| The node's options against deoptimization | 6.3 µs with no traps and 5.9 with one, against 5.7. Quiet, once the stall below was gone: the same lag at the split, 1 to 2 ms | No |
| epoll and BoringSSL | Side by side without TLS, with the rows above it: lanes 1.13 cores against 1.31. Not measured alone | Yes |

A wrong guess: that holds were most of a call's cost. With holds of 2 ms an arrival still took 4.3 µs against 5.8, and neither pinning the lane nor spinning changed it. The profile is flat.

## The router

`RouterCost`, with 33 callers and with one:

| | ns an attempt | Bytes |
|---|--:|--:|
| A tree of routes | 195, 185; 125, 128 | 290 |
| **One array of routes** | 171, 172; 133, 132 | 290 |
| ...and open tables of attempts (`attempt-tables.patch`) | 189, 186; 151, 159 | 170 |

The tables gained nothing in the whole generator either, so `SendWindow` keeps the JDK's maps.

## A stall of 55 ms at the split

The first quiet runs of the array showed a lag of 31 to 90 ms in the split's second, in every lane, even spinning ones, and 1 ms otherwise. The neighbours' worst second was about 85 ms where
the older generators gave 8 to 46. We had caused it. Taking in a route called the records' `equals`, which runs through method handles. The split's first routes threw the compiled code
away, and in its profiling form all lanes write to the same counters. One announcement to 120 callers took 250 ms of CPU.

`RouteMap` now compares fields, and the throwaway callers of the warm-up hear a made-up split. The same announcement takes about 10 ms, no routing code is thrown away, and the lag in the split's second is 1 to 4 ms.

## A flood

A key that was only refused stays open, so that the audit can ask about it at the end. A flood left millions each second, at ten objects each. The collector began a cycle that it never finished, and the
generator sent 1.3 of 2.7 million a second, too late to count: goodput read as 9% of the peak. `RefusedKeys` now keeps them as bytes. It then sent 2.65 of 2.79 million a second, at a quieter time, and goodput read as 91%.

## Why one machine minds the disk's interrupts

Eight logs flush about 7,500 times a second, and the disk's one queue interrupts core 31. That core spent 43 to 60% of its time on interrupts whenever threads were allowed on it, and the scheduler
does not know: the busy threads were found there in 1 to 9% of their samples, about as often as on any core.

| Quiet, the worst p99 of seconds 10 to 24, ms | All cores | Without core 31 | The hot decision thread |
|---|--:|--:|---|
| `ef508bb` | 23 | 10 | Spins |
| `dd9c820` | 373 | 12 | 76% busy, sleeps between turns |
| `95ee453`, two runs and one | 32, 142 | 13 | 71% busy, sleeps between turns |

The syncs are not slower, and the rate of flushes is the same. A thread that needs 75% of a core falls behind on half a core, and then it never sleeps, so no wake-up moves it away. At `ef508bb` the hot
thread spun, so it kept the core that it had; since `6c99677` it is placed anew at each turn. That last step is inferred from these runs: no single stall was traced to the core.
Lanes are hit the same way, which is where lags of 10 to 20 ms in single seconds come from.

The remedy is a thread that needs under half a core: cheaper decisions, and more lanes. Keeping processes off that core also works, but that is for whoever owns the machine.

## Where it stands

Quiet, at about `cc71c3e`, in turn with `ef508bb` and its own generator. The host was busy during the second runs.

| `hot-split.json` on 8 nodes and all 32 cores, to second 38 | `ef508bb` | Now | Now, with no traps in the generator |
|---|--:|--:|--:|
| The worst second, ms | 81, 59 | 42, 78 | 63, 41 |
| The neighbours' | 38, 56 | 22, 22 | 30, 23 |
| The generator's worst lag | | 6, 17 | 9, 6 |

That is no slower than `ef508bb` within the noise, and **short of 30 ms**. The bad seconds left are mostly the nodes': single ones before the split, the split's own, and the moves. A run on the shared machine gave 140 during the moves.

`one-range.json` was offered at 400,000 a second with a lag of about 1 ms, from lanes that were 40% busy, until the leader's decision thread filled: after 9 s in one run and 17 in another. The lanes then fill too, with a million refusals
and resends a second. Of 750,000 a second they sent 725,000, up to a second late.

One quiet run each of the overloads, on 8 nodes:

| | Result |
|---|---|
| `retry-storm.json` | Drained 4.7 s after the stall, with no second wave. The neighbours' worst second was 54 ms |
| The load doubled for 3 s, after the split | A p99 of 13 to 19 ms meanwhile, and no backlog at its end |
| A leader frozen for 3 s, after the split | One second at 594 ms, and normal in the next |
