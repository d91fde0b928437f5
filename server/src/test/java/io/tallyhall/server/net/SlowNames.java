package io.tallyhall.server.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The test JVM's resolver. A look-up of a name that a test holds waits for its result. */
public final class SlowNames extends InetAddressResolverProvider {
  /** {@code resolves} says whether the name is loopback or unknown. */
  record Lookup(CompletableFuture<Void> asked, CompletableFuture<Boolean> resolves) {}

  private static final Map<String, Lookup> HELD = new ConcurrentHashMap<>();

  static Lookup hold(String name) {
    Lookup lookup = new Lookup(new CompletableFuture<>(), new CompletableFuture<>());
    HELD.put(name, lookup);
    return lookup;
  }

  @Override
  public String name() {
    return "slow names";
  }

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        Lookup held = HELD.get(host);
        if (held == null) {
          return configuration.builtinResolver().lookupByName(host, policy);
        }
        held.asked().complete(null);
        if (!held.resolves().join()) {
          throw new UnknownHostException(host);
        }
        return Stream.of(InetAddress.getLoopbackAddress());
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return configuration.builtinResolver().lookupByAddress(address);
      }
    };
  }
}
