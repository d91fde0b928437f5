# The Java client's jar, and the `io` module

## The problem

The client needed Netty 4.2, and Spring Boot 3 pins every Netty jar to 4.1, so it could not start there. It could not simply be shaded: the server took its sockets and its forwarding from it, and Netty's types were in its public API.

## Options

| Option | Verdict |
|---|---|
| Name the version in the manual | A Spring Boot 3 application cannot change it safely. |
| Write for both versions | The event loops differ, and the next framework pins another. |
| A client on the JDK's sockets alone | A second socket and TLS layer to keep right. |
| Move the shared code to `io`, and shade that with Netty into the client | Chosen. The jar has 3 MB, and depends only on `tallyhall-api` and JSpecify. |

The shaded copy has no native libraries, since loading one makes the JVM warn. I expected that to cost CPU, but [without TLS a scope cost the same](java-scopes.md#what-it-costs) with and without them in 0.5.0.
With TLS it is not measured. `bench` drives `LoopClient` from `io`, with the native libraries.

The copy logs through the JDK, so no version of SLF4J matters. The conformance driver runs beside Netty 4.1.

`withTls` now takes the JDK's `SSLContext`, which checks no host names by itself. `HostCheckingTls` turns that on.
