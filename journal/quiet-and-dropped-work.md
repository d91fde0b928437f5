# Quiet work and dropped work

## The problem

A scope that counted gave up its hold after a minute without `use`, because [some frameworks drop a stream](scoped-reservations.md#abandoned-streams) without closing it.
But OpenAI's protocol sends usage in the last chunk, and a reasoning model can be silent for minutes. On real nodes, such a stream lost its hold, another charge took the room, and a limit of 100 billed 190.
The work was not told either, so it went on without budget. The manual said both that the client keeps extending the hold and that it gives it up.

We had taken silence for a sign of abandonment. It is no sign at all.

## Options

| Option | Verdict |
|---|---|
| Never give up | Ten callers who hang up on a Starlette generator block their workspace until the collector runs, for up to a day. |
| Start the minute at the first count above 0 | Our own example counts one request first and the tokens later, and so does any protocol that sends the prompt's tokens first. A stream that is dropped before its usage would keep its hold for a day. |
| One longer time for every scope | At two minutes it still stops reasoning models. At fifteen, every dropped generator keeps its hold that long. Blocking work cannot be stopped at all, so its budget would again be spent twice. |
| Ask where the work is, and use a time only where that cannot be known | Chosen. |

The first three were not built.

## The rule

Work that has a thread or a task to itself cannot be dropped, so its scope never gives up. That covers Java's blocking forms, and every Python block outside a generator.

A Python generator can be asked. It waits for its reader only if its frame has no caller and its last instruction was a `yield`. We had rejected this once, because a suspended async generator may be waiting for its model.
The bytecode tells the two apart, since the `RESUME` that follows says whether it was a `yield` or an `await`. Generators behind `contextlib` are skipped, because they wait at a `yield` while the real block runs.

The client looks every 0.7 s. Our first version asked only where the generator was, and so missed one behind a slow reader, which runs only for instants. It now also compares the identities of the generator's variables between looks, which each chunk changes.
A generator that passes its chunks on with `yield from` changes none, so it gets 15 minutes, as one that has counted nothing does. Python 3.12 could report each resumption through `sys.monitoring`, but the client also runs on 3.11.

A promise or a future that will never end looks just like one that waits. These get 15 minutes, which is a judgement and not a measurement: a dropped one costs only denials for that time, and a wrong stop costs the work.

In every case the work is then stopped, and no longer left to run without a hold. `use` throws, after adding, since that work is already done. TypeScript also aborts `hold.signal`, and Java completes `hold.stopped()`.

| Not taken | Why |
|---|---|
| Cancel the asyncio task | The task that opened an abandoned generator may be doing other work by then. |
| Cancel Java's future | That ends the scope, and usage that arrives afterwards could no longer be counted. |

## The collector decides for generators

The rule above for generators was a guess, and stopped a live one that yields `chunks.pop()` to a slow reader. It is gone, with its two times and its reading of bytecode.

| Option | Verdict |
|---|---|
| See each resumption | Python 3.11 keeps no trace of one in a frame. `sys.monitoring` needs 3.12, and `sys.settrace` belongs to debuggers. It would also still stop a reader that pauses for longer than some time. |
| Give every generator 15 minutes | Still a guess, and ten hang-ups would block a workspace for that long. |
| Ask the collector | Chosen. A generator is dropped exactly when nothing refers to it, and the collector then closes it, which ends its scope in the usual way. |

We had rejected the collector because it pauses the program, and because one live reference defeats it. The pause now comes only while a scope in a generator has been quiet for a minute, once a minute, and for at most 1% of the time.
A live reference means that somebody can still read it, so keeping that hold is right. The price is that a program which stores a generator and forgets it keeps the hold for its 24 hours, as a blocked thread does.
