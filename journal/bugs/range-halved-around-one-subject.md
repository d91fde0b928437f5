# A range was halved again and again around one subject

- **Found by** the simulation, seed 72026336 at `029e36fe`.
- **How it showed:** Beside a dead node and a slow link, a usage read never got a timely answer. Its workspace had gained 30 ranges in three minutes, and each census had to find the newest ones.
- **Cause:** A slice with too many bytes of records was always cut in the middle. If most of them lay together, as one subject's do, one half was as large as before, and was cut again. That could make 47 empty ranges.
- **Fix:** A slice is cut for its size only if half of the limit remains without the subject in the middle of its bytes.
- **Test:** `PlacementTest.aRangeIsNotHalvedAgainAndAgainAroundOneLargeSubject`.
