# The pace of censuses

## The problem

On 24 servers, half of 10,000 usage reads a second of one split workspace were never answered. `variants/polled-hot.json` shows the same on one machine.
Reads began a census only every 50 ms, so each stayed 44 ms in the node, though a census took 13. Admission took the slow reads for strain, and cut the windows that decisions share.

## Options

An exact read needs three round trips and a sync at the slowest holder: about 12 ms in this workload. It cannot join a census that has begun, so it waits for up to one more.

| Option | Outcome |
|---|---|
| Censuses back to back | Not built. One poller would keep every range of an idle workspace writing |
| A cached tally with a stated age | Not needed. Answering a read costs home 1.4 µs |
| Admission counts a read as one call | In a prototype: none unanswered, with a median of 35 ms and a p99 of 70 |
| Time, decisions and reads all pay into one account | 1,000 reads a second of an idle workspace then cost each range 89 entries in 2 s, where a test allows 60 |
| **Any one of them pays for a census** | Chosen. A busy holder's answer rides in an entry that it writes anyway |

## Results

A 32-core EPYC VM that ran nothing else, with `--tls --jvm-option=-XX:ActiveProcessorCount=4`. Before is `62d9cf90`. After has the new pace and other changes to the server's threads, but admission still weighed reads as before.

| | Before | After |
|---|--:|--:|
| Reads' median, ms | 8,225; 8,061; 8,290 | 18; 18; 19 |
| Reads' p99, ms | Unanswered | 34; 38; 32, and all answered |
| Decisions' p99, ms | 20.9; 22.4; 20.9 | 12.6; 12.5; 12.5 |
| The same, over the neighbours' | 1.8; 2.0; 1.9 | 1.3; 1.2; 1.25 |
| CPU a decision, µs | 181; 189; 173 | 209; 207; 220 |

The CPU now includes the reads that went unanswered. The aim of 15 ms for the p99 is missed: a read waits for two censuses at worst, and each for the slowest of 48 logs, while one log's p99 is already 10 ms.
Overlapping censuses would save up to one of the two, for more writes. That was not tried.

## The cost of an answer

With 120 reads a second of a gathered budget on 12 ranges, `ExpiryOutlook` took 7.6% of the decision threads, since each answer decoded up to 512 holds that were yet to expire.
It now reads 64 at most. The sum of more would deny hardly any request. The gain was not measured by itself.
