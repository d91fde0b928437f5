# A URL's password reached answers, logs and an example's callers

**Found by** a model, the tester "clients".

**How it showed.** In an outage the FastAPI example sent its callers the whole URL. TypeScript and the command line printed it too.

**Cause.** Messages named the node by its URL as given.

**Fix.** `Nodes` takes the user and password out at once and keeps them as a header, so httpx's own log lacks them too. The command line, which never sent them, refuses such a URL. The examples return only a status.

**Cost.** An `@` in a URL's path must be written `%40`.

**Tests.** `test_a_password_is_sent_and_never_shown`, its twin in TypeScript, and `RemoteCommandsTest.aPasswordInTheUrlIsRefusedAndNotShown`.
