# A webhook's host with an underscore was refused for the wrong reasons

**Found by** a model that gave the name of a Compose service as the host. The refusal listed four rules, and the URL kept all four.

**Cause.** Java's `URI` gives such a name no host, and one message stood for every check.

**Fix.** Each rule has its own message. This one names the underscore, and says to use an address or an alias.
The host is still refused, because the JDK's HTTP client cannot call it. Accepting it would take another HTTP client. The fix costs nothing.

**Test.** `WebhookTest.aRefusalNamesTheRuleThatTheUrlBreaks`.
