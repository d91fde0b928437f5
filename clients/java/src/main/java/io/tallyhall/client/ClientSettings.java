package io.tallyhall.client;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster.
 *
 * @param seeds {@code host:port} of some nodes' binary ports; the rest are discovered
 * @param token a bearer token, or empty
 * @param tls null for plain connections
 * @param timeout how long a call is resent before it gives up
 * @param maxCalls how many calls may be under way; more are answered {@code busy} at once
 */
public record ClientSettings(
    List<String> seeds, String token, @Nullable SslContext tls, Duration timeout, int maxCalls) {
  public ClientSettings {
    seeds = List.copyOf(seeds);
    token = token.strip();
    seeds.forEach(Connection::parseAddress);
    if (seeds.isEmpty() || timeout.toMillis() < 1 || maxCalls < 1) {
      throw new IllegalArgumentException(
          "a client needs an address, a timeout of 1 ms or more, and room for a call");
    }
  }

  /** No token, no TLS, 10 seconds a call, and 500,000 calls. */
  public static ClientSettings of(List<String> seeds) {
    return new ClientSettings(seeds, "", null, Duration.ofSeconds(10), 500_000);
  }

  public ClientSettings withToken(String bearerToken) {
    return new ClientSettings(seeds, bearerToken, tls, timeout, maxCalls);
  }

  /** The context decides whom to trust and whether host names are checked. */
  public ClientSettings withTls(@Nullable SslContext context) {
    return new ClientSettings(seeds, token, context, timeout, maxCalls);
  }

  /**
   * TLS to nodes whose certificates name their hosts and come from this {@code ca.pem}. It uses
   * BoringSSL if {@code netty-tcnative} loads.
   */
  public ClientSettings withAuthority(Path caFile) throws IOException {
    return withTls(trusting(caFile, SslContext.defaultClientProvider()));
  }

  /** The same trust as {@link #withAuthority}, always through the JDK's own TLS. */
  public static SslContext trusting(Path caFile) throws IOException {
    return trusting(caFile, SslProvider.JDK);
  }

  /** The same, through that provider. */
  public static SslContext trusting(Path caFile, SslProvider provider) throws IOException {
    try (InputStream pem = Files.newInputStream(caFile)) {
      return SslContextBuilder.forClient()
          .sslProvider(provider)
          .trustManager(pem)
          .endpointIdentificationAlgorithm("HTTPS")
          .build();
    } catch (IllegalArgumentException e) {
      throw new IOException(caFile + " holds no certificate", e);
    }
  }

  public ClientSettings withTimeout(Duration perCall) {
    return new ClientSettings(seeds, token, tls, perCall, maxCalls);
  }

  public ClientSettings withMaxCalls(int calls) {
    return new ClientSettings(seeds, token, tls, timeout, calls);
  }

  @Override
  public String toString() {
    return "ClientSettings" + seeds;
  }
}
