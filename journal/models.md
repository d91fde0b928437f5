# Models and planted bugs

## The problem

Random faults sample the orders of events, and the dangerous ones are rare: two holes in the restart
rule each showed in one of thousands of seeds. And a check that has never failed may be unable to. So
the two protocols that are our own are searched exhaustively, and every check is made to fail.
The current figures are in `testing/models/README.md`.

## Making the search fit

- **No channels.** A request and its effect on the receiver are one step, and the sender uses the
  reply whenever it likes, which is all that delay can do. In escrow a receiver may be told any total
  that its peer ever reached, which covers loss, repeats and reordering with no state at all.
- **A log is one byte.** Entries form one tree, and a replica names its last.
- **A parent and its child are not searched together.** The child needs one fact from the parent: the
  best log heard after a restart holds every committed entry, and so any split applied before. The
  model checks that fact, and starts the child from it.

Even so, five replicas with two old disks take 81 million states for one entry and two terms. The
bounds are small, and the models are written from the code, not generated from it.

## What the models found

The restart model failed four times on a rule that had passed 200,000 random runs. Three were real and
are in `raft.md`: a leader that removes itself, a learner that stands, and two replicas that forget at
once. Each needs one short, exact order of steps. The fourth was the model's mistake: it wanted a leader
to hold every committed entry of an earlier term, though an old entry may be committed by a later one
after that leader's votes were cast.

The rows for damage, old disks that peers have seen, and `--alone` on both sides were added after their fixes, and found nothing new. One is there for a race that
writing it showed: a claim in the directory must be used in the term in which it was made. The learner's row failed until its premise held at the restart as well as at the loss.

The escrow model found nothing. One of its broken variants passed at first: budget credited before its
debit showed as a negative amount in transit, and the sum still came out right.

## What the planted bugs showed

- **A crude bug proves little.** A read that skipped the log was caught by its stale timestamp, and a
  census of home alone by a stall. Neither said that the checks notice a stale `not_found` or one
  missing holder, so both were replaced by patches that do only that. They are caught too.
- **Two were missed by 2,500 seeds.** A child that is trusted after an old disk applies its split again
  needs a backup, a split, a laggard, a restore and a partition, in that order, the last within a round
  trip. The simulation now has that order as one fault, `OldDiskAtSplit`. It also cut the search for an old
  disk that votes from 349 seeds to about 20.
- **One is still out of reach.** An escrow message for a child is credited to its parent only if the leader's
  apply lags its commit, and simulated entries are too small for that. `EscrowTest` has the case and
  fails with the bug, so the patch was dropped.
