# A record was resent with larger totals under the same key

**Found by** a model, a tester of 0.6.0.

**How it showed.** A scope's hold was released, and the answer to the record that stood in for it was lost. The work went on, and Python and TypeScript billed 100 of 600.

**Cause.** They built each try from the present totals, so the resend got `mismatch`.

**Fix.** A record keeps its amounts once it is sent, as in Java. The rest gets the next key.

**Cost.** None.

**Test.** `work behind a delayed record` in `clients/conformance/scopes.csv`, which all three clients run.
