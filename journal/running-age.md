# Records age in running time too

## The problem

A cluster that starts with most clocks two days behind stamps its keys two days early. Once the clocks are set, those keys look expired, and
`StartInThePastTest` lost one within 15 minutes. No node can see the wrong stamp: from inside, the correction looks exactly like two days of downtime.
So every rule that judges stamps or steps of the clock has the same hole.

## The rule

A record file is dropped only when its stamps are past the retention **and** running nodes have kept it for a whole retention, by their monotonic
clocks. The two ages fail in different ways. A wrong time of day spoils the first, and a leap of the monotonic clock spoils the second.

| Where a file comes from | Its age |
|---|---|
| A table in memory | Counts from when the table was sealed |
| A merge | The least of its inputs' |
| A restart | What the manifest last saved. A store that takes no records saves once an hour |
| Another replica | The sender's, in each chunk |
| A restore | What its stamps say |
| Release 0.5.0 or earlier | Unknown, so the stamps alone decide, as they did |

## Options

These were compared by reasoning. Only the last was built.

| Option | Why it lost |
|---|---|
| Each node lists the spans of time that it did not see, and leaves them out | It needs no state for each file. But a node that stayed up behind a cut saw all that time pass, and drops the records as soon as the log brings them |
| The directory logs a tick, and outages of the whole cluster are left out | Ranges decide without the directory, so a wrong spell may have no tick |
| A copied or restored file starts at age 0 | Simple, but a rebuilt node or a restored cluster would then need twice its disk for a day |
| **An age for each file** | |

## Wrong guesses

- The first version aged a file from when it was written. `FullStoreTest` showed that a table which waits for room on a full disk then
  outlives its keys by a whole retention. The age now counts from the seal.
- A step of the time of day by 30 hours, on running nodes, used to expire keys after ten minutes. One test relied on that. Such keys are minutes old, so
  forgetting them broke the promise, and now only a leap of both clocks expires them.

## Cost

Downtime delays expiry by its own length. A cluster makes no keys while it is down, so it needs no more disk for that. The manifest and the
chunks grow by a few bytes, at their ends, where 0.5.0 does not read. So a node can still go back, and a mixed cluster can copy ranges.
