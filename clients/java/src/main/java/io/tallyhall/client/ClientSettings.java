package io.tallyhall.client;

import io.netty.handler.ssl.JdkSslContext;
import io.tallyhall.transport.LinkSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster.
 *
 * @param seeds {@code host:port} of some nodes' binary ports; the rest are discovered
 * @param token a bearer token, or empty
 * @param tls null for plain connections
 * @param timeout how long a call is resent before it gives up
 * @param maxCalls how many calls may be under way; more are answered {@code busy} at once
 * @param unchecked null if every scope fails closed
 * @param tracer null for no traces
 */
public record ClientSettings(
    List<String> seeds,
    String token,
    @Nullable SSLContext tls,
    Duration timeout,
    int maxCalls,
    @Nullable Unchecked unchecked,
    @Nullable CallTracer tracer) {
  public ClientSettings {
    LinkSettings checked = new LinkSettings(seeds, token, null, maxCalls, true);
    seeds = checked.seeds();
    token = checked.token();
    if (timeout.toMillis() < 1) {
      throw new IllegalArgumentException("a client needs a timeout of 1 ms or more");
    }
  }

  public ClientSettings(
      List<String> seeds, String token, @Nullable SSLContext tls, Duration timeout, int maxCalls) {
    this(seeds, token, tls, timeout, maxCalls, null, null);
  }

  /** No token, no TLS, 10 seconds a call, and 500,000 calls. */
  public static ClientSettings of(List<String> seeds) {
    return new ClientSettings(seeds, "", null, Duration.ofSeconds(10), 500_000);
  }

  public ClientSettings withToken(String bearerToken) {
    return new ClientSettings(seeds, bearerToken, tls, timeout, maxCalls, unchecked, tracer);
  }

  /** The context decides whom to trust. A node's certificate must also name its host. */
  public ClientSettings withTls(@Nullable SSLContext context) {
    return new ClientSettings(seeds, token, context, timeout, maxCalls, unchecked, tracer);
  }

  /** TLS to nodes whose certificates name their hosts and come from this {@code ca.pem}. */
  public ClientSettings withAuthority(Path caFile) throws IOException {
    try {
      return withTls(((JdkSslContext) LinkSettings.trusting(caFile)).context());
    } finally {
      ClientThread.leaveCallersThread();
    }
  }

  public ClientSettings withTimeout(Duration perCall) {
    return new ClientSettings(seeds, token, tls, perCall, maxCalls, unchecked, tracer);
  }

  public ClientSettings withMaxCalls(int calls) {
    return new ClientSettings(seeds, token, tls, timeout, calls, unchecked, tracer);
  }

  public ClientSettings withUnchecked(Unchecked terms) {
    return new ClientSettings(seeds, token, tls, timeout, maxCalls, terms, tracer);
  }

  public ClientSettings withTracer(CallTracer newTracer) {
    return new ClientSettings(seeds, token, tls, timeout, maxCalls, unchecked, newTracer);
  }

  /** Leaves the token out. */
  @Override
  public String toString() {
    return "ClientSettings" + seeds;
  }
}
