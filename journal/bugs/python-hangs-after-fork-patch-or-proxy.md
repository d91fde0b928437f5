# A fork, gevent or a proxy setting stopped the Python client

**Found by** models that tested 0.8.0's clients.

**How it showed.** A gunicorn worker never got an answer (`worker-forked-beside-spool-hangs-for-good`), no scope reported after a patch (`spool-made-before-gevent-stops-all-reports`), and a charge raised (`python-client-raises-on-ipv6-range-in-no-proxy`).

**Cause.** The fork came while the spool's thread imported `encodings.idna`. The old spool started the green runner on a native thread. httpx read the whole environment.

**Fix.** The package imports that module. A spool keeps to its own runner and ends with its runtime, and the next call makes another. The client picks each node's proxy itself.

**Cost.** A proxy that httpx cannot use now fails in the constructor, if a node needs it.

**Tests.** `test_spools.py`.
