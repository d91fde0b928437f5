package io.tallyhall.transport;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link LoopClient} reaches a cluster.
 *
 * @param seeds {@code host:port} of some nodes' binary ports; the rest are discovered
 * @param token a bearer token, or empty
 * @param tls decides whom to trust and whether host names are checked; null for plain connections
 * @param maxCalls how many calls may be under way; more are answered {@code busy} at once
 * @param wantsWaits whether denials should say how long to wait, which costs their node reads
 */
public record LinkSettings(
    List<String> seeds, String token, @Nullable SslContext tls, int maxCalls, boolean wantsWaits) {
  public LinkSettings {
    seeds = List.copyOf(seeds);
    token = token.strip();
    seeds.forEach(Connection::parseAddress);
    if (seeds.isEmpty() || maxCalls < 1) {
      throw new IllegalArgumentException("a client needs an address, and room for a call");
    }
  }

  /** No token, no TLS, and 500,000 calls. */
  public static LinkSettings of(List<String> seeds) {
    return new LinkSettings(seeds, "", null, 500_000, false);
  }

  public LinkSettings withToken(String bearerToken) {
    return new LinkSettings(seeds, bearerToken, tls, maxCalls, wantsWaits);
  }

  public LinkSettings withTls(@Nullable SslContext context) {
    return new LinkSettings(seeds, token, context, maxCalls, wantsWaits);
  }

  public LinkSettings withMaxCalls(int calls) {
    return new LinkSettings(seeds, token, tls, calls, wantsWaits);
  }

  /** The JDK's TLS, to nodes whose certificates name their hosts and come from this authority. */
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

  /** Leaves the token out. */
  @Override
  public String toString() {
    return "LinkSettings" + seeds;
  }
}
