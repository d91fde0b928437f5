# What `too_old` is judged by

A key that is resent after its record has gone looks new. `first_sent_at` is the guard, and it was compared with
`now - retention-hours` on whichever node led. Three things broke it.

| Execution | Result |
|---|---|
| The setting is raised from 24 to 72 hours | A key of 30 hours has been forgotten, is within the new retention, and is charged again. |
| Two nodes have different settings | The same, when a replica is copied from the node with the shorter one. |
| All clocks are a year ahead for 15 s | Every record is deleted. A range's time never goes back, so new keys are `too_old` for a year. |

The simulation gave every node the same setting for ever, and made only one clock wrong.

## What was forgotten

The store now keeps the time of the newest record that it has expired, in the same manifest that drops the file, and
every export carries it. A key is `too_old` if it was first sent before the retention, or less than an hour after that
time; the hour allows for a caller's clock. A log command that raises a horizon for each range would be the same on all
replicas, but files expire by node and not by range, and an idle range would need an entry every hour.

## One setting

A separate admin call would be the usual way to replicate a setting, but it would make `retention-hours` in existing
files mean nothing. Each node instead registers its own value, and the longest holds for all. Raising it on one node
raises it everywhere, and lowering it takes every node, so a mistake on one machine can only cost disk.

## Jumps

| Option | For | Against |
|---|---|---|
| Let a range's time go back by itself | Heals any jump. | Clocks that are all a year *behind* would then charge last year's periods, which the rising time prevents today. |
| An operator's command that turns it back | The same, on request. | By then periods have been read as `final`, holds have expired and charges lie in next year's period. |
| **Refuse the jump** | Nothing is lost, since requests get `busy`. | A cluster that was really suspended needs a restart. |

The limit is an hour, the margin by which records outlive the retention. A node that has just started cannot tell a jump
from downtime, and accepts 180 days. A node that alone has slept believes peers that kept the time. A cluster that has
decided nothing accepts any time, so its clocks can be set after it is installed. Nodes under `dev` or `--testing` take
larger jumps, because laptops sleep and tests step through months. For those, and for a wrong clock at boot, the store
forgets nothing until a new time has lasted ten minutes.

The limit holds both ways, and a step within it [must last](clocks.md#steps-of-most-clocks). What remains: a false step that lasts over ten minutes is followed,
and the ranges' periods and holds then stand still until the true time catches up. And a cluster that starts as a whole with most clocks wrong can judge them only by its latest stamp.

## Grants

A grant's key lay only in its period, which a limit per hour drops after two days whatever the retention. Apply cannot
read the retention, so a grant now also leaves a key record, as a PUT does, and the store's one rule covers it.
