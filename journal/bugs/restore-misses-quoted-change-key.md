# A quoted key was restored as another key

**Found by** a model, the tester "b-restore", in the new restoring of changes' keys. A resent PUT took a limit from 5,000 back to 1,000.

**Cause.** A node takes the quotes off an `Idempotency-Key`. The log of changes was read with them.

**Fix.** A PUT's or DELETE's `key` that begins with a quote is refused. Taking them off would be a guess, since a key may itself begin with one.

**Cost.** Such a key cannot be logged.

**Test.** A row of `ChangeFileTest.aBadLineIsNamed`.
