# A browser answered a read from its cache

**Found by** a model that tested the clients.

**How it showed.** A page read 0, charged 700 and left. After Back in Chromium, `usage()` said 0, and no node had been asked.

**Cause.** Answers had no `Cache-Control`, and on Back a browser takes stored ones unchecked.

**Fix.** Every answer of the API has `Cache-Control: no-store`, which binds proxies too.

**Cost.** 25 bytes an HTTP answer.

**Test.** `HttpProtocolTest.noCacheMayKeepARead`.
