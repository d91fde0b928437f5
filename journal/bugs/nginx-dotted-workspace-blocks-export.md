# One customer's name blocked every invoice behind nginx

**Found by** a model, a tester of an earlier release. It was a known issue.

**How it showed.** With a workspace named `../../..`, `export` through `deploy/nginx.conf` printed nothing and failed.

**Cause.** nginx decodes `%2F`, and answers 400 to a path that climbs above the root. It does so as it reads the request line, before it picks a `location`.

**Fix.** A path may have `-` for the workspace, with the name in `?workspace=`. The command line, the console and the Python and TypeScript clients send names with a `..` segment that way, and
fall back to the path if a node of 0.4.0 refuses the parameter.

**Not taken.** Refusing such names, which may exist already. Setting the customer aside, who would then never be invoiced through the proxy.

**Cost.** None.

**Test.** `ApiTest.aNameThatAProxyWouldTakeForAWayUpIsSentInTheQuery`, `RoutesTest`, `test_a_name_that_climbs_above_the_root_passes_nginx`, and the console's tests.
