# Reads go through the log

## The problem

A deposed leader must not say `not_found`, or show old usage. Every answer that is not logged needs
proof that the node still led after the call arrived, and no clock may be trusted for that.

## Options

| Option | Cost | Catch |
|---|---|---|
| Leader lease | None | Trusts clocks and pauses. Ruled out by P9. |
| Read index | One round trip, no sync | A second path through Raft, with its own queue and its own races with splits, transfers and recovering replicas. It also leaves the range's logged time where it was. |
| A place in the next entry | Nothing when an entry is leaving anyway; otherwise an entry of 7 bytes and one sync | Reads are refused when the disk is full. |

The design began with read index. Two things moved it to the log. Between small machines a round trip
took 1 to 1.4 ms and a sync 0.1 to 0.3 ms, so the sync that read index saves is the smaller part of an
idle read, while under load it adds messages where the log adds none. And several reads need logged
time anyway: a period is `final` only when every holder's log is past its end, and a hold that is due
must be expired through the log before anyone is told so.

Read index was not built, so there is no side-by-side measurement.

## What it looks like

`ProposalPipeline.read` queues a step with no command. It runs in order with the commands, inside the apply of an
entry proposed after the call arrived. Replays of stored records skip even this, because a record never
changes.
