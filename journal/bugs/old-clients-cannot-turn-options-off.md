# A client of 0.6.0 could not turn an option off on new nodes

**Found by** a model that tested the upgrade. No release had it.

**How it showed.** Python's `put_limit(rollover=0)` got `ok` and changed nothing. `soft=False` got `ok` in place of `conflict`, and the limit stayed soft.

**Cause.** That client leaves 0, `[]` and `False` out, and [an omitted field now keeps its value](put-turns-off-omitted-fields.md). The changelog had the nodes upgraded before the clients.

**Fix.** The changelog now has the programs that change limits upgraded first. The three new clients and the command line were run against clusters with none to all three of their nodes upgraded, and turned the options off on each.

**Not taken.** A node could keep the old meaning for requests that lack some new header. But the manual's own `curl` resize lacks it too, and sends the same body as a program of 0.6.0 that means "off". No rule can give both what they mean.

**Cost.** A program that is not upgraded first still gets `ok`.

**Test.** `clients/conformance/test_plans.py` shows that each new client names what it turns off. No test runs the new clients against old nodes.
