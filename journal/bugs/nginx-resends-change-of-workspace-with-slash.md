# nginx resent a change of a workspace with a slash in its name

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** `org/acme` was suspended, its node died, and the caller got `conflict` from the next node.

**Cause.** Resends were turned off by a list of paths, which nginx matches after decoding.

**Fix.** They are off for every PUT and DELETE.

**Cost.** None.

**Tests.** `test_nginx_resends_only_reads` sends every change of the OpenAPI file through real nginx. The test that it replaces only matched the pattern against the paths' templates.
