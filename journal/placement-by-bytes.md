# Placement by bytes

## The problem

Three full nodes were given three equal, empty ones, and took only 13 to 23% more keys before every range refused. Placement knew requests and counts of ranges, and no bytes.
A range that left also kept its records where they were, which the record store now mends by itself.

## The options

| Option | Verdict |
|---|---|
| Add bytes to the one figure that followers are placed by | Bytes and requests have no rate of exchange. Any weight is wrong for an empty disk or for a full one |
| Even out bytes at all times, in a balancer of its own | The two balancers undo each other, unless each refuses moves that the other would reverse. A hot range could then not be spread in a half-empty cluster |
| A line that follows the cluster's mean | Each node sees another sample, so they disagree about the line |
| **A fixed line at 80%** | **Chosen.** Below it bytes cost nothing, and load decides alone |

Only the last was built. The others lost on paper.

One rule covers both balancers: a copy may leave its taker above the line only if it is then no fuller than the giver was.
A copy for load therefore never raises the worst fill above the line, and a copy for room lowers it by at least 1%, so the moves run out.

A node that is small beside its ranges cannot be evened out by whole ranges. So a range on a nearly full node is split, while an emptier node could take a piece.
My first rule cut to a sixteenth of the full node's capacity. If something else fills that disk, its capacity falls with every range that it gives away, and the rest would be cut for ever. The rule now goes by the taker's capacity.

The size at which a range splits grows with the retention, but only to 16 GiB. In proportion, 35 days would give 70 GiB, which is nearly a third of such a node.

## Result

`bench/size/run double --rate 10000` fills three real nodes with 4 MB of index each until a second's worth of calls is refused, adds three, and does so again.

| One run each, on four cores of a busy machine | Keys on three | On six | Records on each of the six, in millions |
|---|--:|--:|---|
| Before | 1,295,172 | 1.02 times | 1.3, 1.3, 1.3, 0.3, 0.4, 0.3 |
| With freeing and placement by bytes | 1,275,424 | 2.02 times | 1.3, 1.2, 1.2, 1.2, 1.2, 1.3 |

The 2% over two is noise in where the first cluster began to refuse. The two changes were not measured apart: without freeing, a move makes no room.

## What it costs, and what remains

- Those tiny nodes went from 12 ranges to about 70, and ranges never merge. A node with room for over 32 GiB causes no such split at a day's retention.
- A node measures eight replicas four times a second, so with a thousand its figure is half a minute old.
- A lane counts an equal part of its node's free room as its own.
- Beyond a few dozen nodes, a node finds an empty one only in the directory's sample, which is drawn by load.
