# Legal batches of wide charges ended a node

**Found by** a model, the tester "clients". 0.4.0 has it too.

**How it showed.** 60 connections sent batches of 1,000 charges on 64 meters, 0.6 MB each. A node with `-Xmx128m` died of `OutOfMemoryError` in 18 to 60 s.

**Cause.** Every bound on requests under way counted calls or bytes on the wire, and none followed the heap. Such a batch takes 4 MB once parsed.
A batch of 2 KB with 999 invalid items held all their refusals, uncounted, while its one call waited. An arriving body's array was up to twice its count.

**Fix.** `ParsedSize` gives a body's size in the heap from one pass over it. Large bodies take that from `BodyRoom`, now an eighth of the heap, and small ones
from `CallerMemory`. A large body takes at most half of the free room, so callers who share a token still get smaller batches in. `RequestRoom` weighs
forwarded calls, which outlive a caller that hangs up, and attempts, which also come from the binary port and from other nodes.

**Not taken.** Counting after parsing, which is exact: refused batches would cost the I/O thread as much as accepted ones.

**Cost.** One more pass over each body; its time was not measured. A small heap says `busy` sooner: at 128 MiB one widest batch runs at a time, or about a dozen ordinary full ones.

**Test.** `SmallHeapTest`, `ParsedSizeTest`, `BodyRoomTest`, `ForwardedCallsTest.wideCallsFillTheRoomSooner`.
The first version of `SmallHeapTest` sent its batches one after another, and the old code sometimes survived it. Now their last bytes go together.
