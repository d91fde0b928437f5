# The recipe for other languages did not compile

**Found by** a model, the tester "field", with OpenAPI Generator 7.27's Java client.

**Cause.** That tool cannot handle `enum: [true]` with no type, which `resent` had.

**Fix.** `resent` is a `boolean`. Beside it, the recipe for renewing credentials nested the new folder in the old one, and now uses `cp -rT`.

**Test.** `test_openapi.py` refuses an `enum` of anything but text.
