# A webhook's host with an underscore was refused

**Found by** a model that gave the name of a Compose service as the host. The refusal listed four rules, and the URL kept all four.

**Cause.** Java's `URI` gives such a name no host, so the JDK's `HttpClient` cannot call it. One message stood for every check.

**First fix.** Each rule got its own message, but the host stayed refused. We wrongly thought that accepting it would take a new library.

**Fix.** The JDK's older `HttpURLConnection` takes such a host. Each post now runs on a virtual thread, which is interrupted at the timeout.
With `https` the host is still refused, since no certificate may name it. During an upgrade, alerts to such a host wait until their range's leader runs the new release. The cost was not measured.

**Test.** `WebhookTest.aHostMayHaveAnUnderscore` and `WebhookSenderTest`. On real processes, a receiver named `billing_api` took 60 of 60 alerts.
