# A repeated field spoiled a batch, and a long console path got no answer

**Found by** a model, the tester "guards".

**Cause.** Jackson's tree reader fails the whole parse at a repeated key. The console's pattern had a repeated group, which Java matches by recursion,
so 2,000 repeats overflowed the stack.

**Fix.** `JsonFields` builds the tree itself, and marks a repeated field, which is refused when its own call is read. The pattern's parts are bounded.
The pattern for `Accept`, which took quadratic time on spaces, is now possessive.

**Tests.** `JsonFieldsTest.aRepeatedFieldSpoilsOnlyItsOwnItem` and `BadInputTest.theConsoleServesOnlyItsOwnFiles`.
