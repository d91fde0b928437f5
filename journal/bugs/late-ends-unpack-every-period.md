# Late ends left past periods unpacked and uncounted

**Found by** the call fuzzer, when a model made it weigh a range's objects.

**How it showed.** After a hold from each of 30 minutes had ended on 12 limits, a range held 153 KB and counted 55 KB.

**Cause.** A hold's end unpacks its period, from 6 bytes to 290. Only the limit's next period packed it again, and an idle workspace opens none.

**Fix.** Before another is unpacked, the others are packed, once they are more than two and a sixteenth of those stored. Packing means nothing to any rule, so this needs no format.

**Cost.** Ends that go round many old periods pack them again and again. That is charged to the allowance.

The same check found that a split workspace's `AdoptionLags`, of up to 42 KB in each range, were not counted. They are now.

**Test.** The crowds of `CallFuzzTest`.
