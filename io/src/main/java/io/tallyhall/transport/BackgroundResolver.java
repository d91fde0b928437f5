package io.tallyhall.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.resolver.AbstractAddressResolver;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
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
import org.jspecify.annotations.Nullable;

/**
 * Looks names up with the JVM's resolver, but off the event loop, which Netty's default would
 * block. Each name has at most one look-up and one thread, so a slow name delays no other.
 */
public final class BackgroundResolver extends AddressResolverGroup<InetSocketAddress> {
  public static final BackgroundResolver SHARED = new BackgroundResolver();

  private final Map<String, CompletableFuture<List<InetAddress>>> underWay =
      new ConcurrentHashMap<>();

  /** One entry for each node's name and port, if the name has several addresses. */
  private final Map<InetSocketAddress, Rotation> rotations = new ConcurrentHashMap<>();

  /** Each connection takes the next address, since any may be down. */
  private static final class Rotation {
    private int taken;

    /** That of the last connection; null after one has failed. A node may listen on only one. */
    private @Nullable Class<?> family;

    Rotation(InetAddress first) {
      family = first.getClass();
    }

    synchronized InetAddress next(List<InetAddress> all) {
      List<InetAddress> alike = all.stream().filter(each -> each.getClass() == family).toList();
      List<InetAddress> tried = alike.isEmpty() ? all : alike;
      return tried.get(Math.floorMod(taken++, tried.size()));
    }

    synchronized void note(@Nullable InetAddress reached) {
      family = reached == null ? null : reached.getClass();
    }
  }

  private BackgroundResolver() {}

  /** For a bootstrap that has this resolver. {@code remote} is unresolved. */
  public ChannelFuture connect(Bootstrap bootstrap, InetSocketAddress remote) {
    ChannelFuture connecting = bootstrap.connect(remote);
    return connecting.addListener(
        result ->
            note(
                remote,
                result.isSuccess()
                        && connecting.channel().remoteAddress() instanceof InetSocketAddress reached
                    ? reached.getAddress()
                    : null));
  }

  void note(InetSocketAddress remote, @Nullable InetAddress reached) {
    Rotation known = rotations.get(remote);
    if (known != null) {
      known.note(reached);
    }
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
    return new AbstractAddressResolver<>(loop, InetSocketAddress.class) {
      @Override
      protected boolean doIsResolved(InetSocketAddress remote) {
        return !remote.isUnresolved();
      }

      @Override
      protected void doResolve(InetSocketAddress remote, Promise<InetSocketAddress> promise) {
        complete(
            promise, remote, all -> new InetSocketAddress(inTurn(remote, all), remote.getPort()));
      }

      @Override
      protected void doResolveAll(
          InetSocketAddress remote, Promise<List<InetSocketAddress>> promise) {
        complete(
            promise,
            remote,
            all ->
                all.stream().map(each -> new InetSocketAddress(each, remote.getPort())).toList());
      }
    };
  }

  InetAddress inTurn(InetSocketAddress remote, List<InetAddress> all) {
    return all.size() == 1
        ? all.get(0)
        : rotations.computeIfAbsent(remote, absent -> new Rotation(all.get(0))).next(all);
  }

  private <T> void complete(
      Promise<T> promise, InetSocketAddress remote, Function<List<InetAddress>, T> pick) {
    var unused =
        lookUp(remote.getHostString())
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
