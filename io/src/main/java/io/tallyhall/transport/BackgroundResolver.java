package io.tallyhall.transport;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Looks names up with the JVM's resolver, but off the event loop, which Netty's default would
 * block. Each name has at most one look-up and one thread, so a slow name delays no other.
 */
public final class BackgroundResolver extends AddressResolverGroup<InetSocketAddress> {
  public static final BackgroundResolver SHARED = new BackgroundResolver();

  private final Map<String, CompletableFuture<List<InetAddress>>> underWay =
      new ConcurrentHashMap<>();

  /** One entry for each node's name that has several addresses. */
  private final Map<String, Integer> turns = new ConcurrentHashMap<>();

  private BackgroundResolver() {}

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
    return new InetNameResolver(loop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        complete(promise, host, all -> inTurn(host, all));
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        complete(promise, host, all -> all);
      }
    }.asAddressResolver();
  }

  /** Each connection takes the next address of the first one's family, since any may be down. */
  InetAddress inTurn(String host, List<InetAddress> all) {
    List<InetAddress> alike =
        all.stream().filter(each -> each.getClass().equals(all.get(0).getClass())).toList();
    if (alike.size() == 1) {
      return alike.get(0);
    }
    return alike.get(Math.floorMod(turns.merge(host, 1, Integer::sum) - 1, alike.size()));
  }

  private <T> void complete(Promise<T> promise, String host, Function<List<InetAddress>, T> pick) {
    var unused =
        lookUp(host)
            .handle(
                (all, failure) ->
                    failure == null
                        ? promise.trySuccess(pick.apply(all))
                        : promise.tryFailure(failure));
  }

  private CompletableFuture<List<InetAddress>> lookUp(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(List.of(literal));
    }
    CompletableFuture<List<InetAddress>> result = new CompletableFuture<>();
    CompletableFuture<List<InetAddress>> earlier = underWay.putIfAbsent(host, result);
    if (earlier != null) {
      return earlier;
    }
    Thread thread =
        new Thread(
            () -> {
              try {
                result.complete(List.of(InetAddress.getAllByName(host)));
              } catch (UnknownHostException | RuntimeException e) {
                result.completeExceptionally(e);
              } finally {
                underWay.remove(host);
              }
            },
            "tallyhall-resolver");
    thread.setDaemon(true);
    thread.start();
    return result;
  }
}
