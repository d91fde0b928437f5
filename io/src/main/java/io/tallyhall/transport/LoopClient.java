package io.tallyhall.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.routing.Resender;
import io.tallyhall.routing.Router;
import io.tallyhall.routing.Transport;
import io.tallyhall.transport.socket.DirectSocket;
import io.tallyhall.wire.ClusterName;
import io.tallyhall.wire.Hello;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A client that lives on one Netty event loop: it may be built anywhere, but is then used only from
 * that loop, and calls back on it. Whatever is sent in one turn of the loop leaves in one write per
 * node. Callers share connections and routes by sharing one of these.
 */
public final class LoopClient implements AutoCloseable {
  private final EventLoop loop;
  private final LinkSettings settings;
  private final Bootstrap bootstrap;
  private final Router router;
  private final Resender resender;
  private final Map<String, Connection> connections = new HashMap<>();
  private final Map<String, LocalNode> localNodes = new HashMap<>();
  private final ClusterPin pin;
  private final CompletableFuture<List<String>> knownAtClose = new CompletableFuture<>();
  private boolean closed;

  /**
   * @param channelType the kind of socket that suits the loop, such as {@code NioSocketChannel}
   */
  public LoopClient(
      EventLoop loop, Class<? extends SocketChannel> channelType, LinkSettings settings) {
    this(loop, channelType, settings, new ClusterPin(settings.seeds()));
  }

  /** A client that follows a closed one, and keeps to its cluster and knows its nodes. */
  public LoopClient(EventLoop loop, Class<? extends SocketChannel> channelType, LoopClient former) {
    this(loop, channelType, former.settings, former.pin.copy());
    var unused = former.knownAtClose.thenAcceptAsync(router::addNodes, loop);
  }

  private LoopClient(
      EventLoop loop,
      Class<? extends SocketChannel> channelType,
      LinkSettings settings,
      ClusterPin pin) {
    this.loop = loop;
    this.settings = settings;
    this.pin = pin;
    this.bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(channelType)
            .resolver(BackgroundResolver.SHARED)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, DirectSocket.CONNECT_TIMEOUT_MS);
    LoopScheduler scheduler = new LoopScheduler(loop);
    RandomGenerator random = new SplittableRandom();
    // A call that is resent may still have an earlier attempt in flight.
    int maxAttempts = (int) Math.min(Integer.MAX_VALUE, 2L * settings.maxCalls());
    this.router = new Router(new Links(), scheduler, random, settings.seeds(), maxAttempts);
    this.resender = new Resender(router, scheduler, random, settings.maxCalls());
  }

  /** Single attempts, for callers with a retry policy of their own. */
  public Router router() {
    return router;
  }

  /** Calls that are resent until they are decided. */
  public Resender resender() {
    return resender;
  }

  /** How many nodes it has a connection to. One that is unused for 15 s is closed. */
  public int connections() {
    return connections.size();
  }

  /** Sends whatever is meant for {@code address} to a node in this process instead. */
  public void linkLocally(String address, LocalNode node) {
    localNodes.put(address, node);
    // A window saves packets, and a local node has none.
    router.resizeWindow(address, Integer.MAX_VALUE);
  }

  /** Gets the hello of the node at that address, or null, on a connection that is then closed. */
  public void greet(String address, Consumer<@Nullable Hello> greeted) {
    new Connection(address, loop, router, named -> null, () -> {})
        .asProbe(greeted)
        .open(bootstrap, settings);
  }

  /** Closes the connections, and makes no more. The loop is left running. */
  @Override
  public void close() {
    closed = true;
    knownAtClose.complete(router.knownNodes());
    List.copyOf(connections.values()).forEach(Connection::close);
  }

  private final class Links implements Transport {
    @Override
    public void send(String address, long id, long timeoutMs, Request request, Position position) {
      LoopClient.this.send(address, id, timeoutMs, request, position);
    }

    @Override
    public boolean confirmsHolds(String address) {
      Connection connection = connections.get(address);
      return localNodes.containsKey(address) || (connection != null && connection.confirmsHolds());
    }

    /** A local node reaches no leader that this client cannot. */
    @Override
    public boolean relays(String address) {
      return !localNodes.containsKey(address);
    }
  }

  private void send(String address, long id, long timeoutMs, Request request, Position position) {
    LocalNode local = localNodes.get(address);
    Connection connection = connections.get(address);
    if (local != null) {
      local.attempt(request, position, timeoutMs, answer -> answeredLocally(address, id, answer));
    } else if (connection != null) {
      connection.send(id, timeoutMs, request);
    } else if (closed) {
      router.unreachable(address, "the client is closed");
    } else {
      connection =
          new Connection(
              address,
              loop,
              router,
              named -> objectionTo(address, named),
              () -> connections.remove(address));
      connections.put(address, connection);
      connection.send(id, timeoutMs, request);
      connection.open(bootstrap, settings);
    }
  }

  private @Nullable String objectionTo(String address, @Nullable ClusterName named) {
    // A local node sends no hello.
    localNodes.forEach((local, node) -> hear(local, node.cluster()));
    hear(address, named);
    return pin.objectionTo(named);
  }

  private void hear(String address, @Nullable ClusterName named) {
    boolean hadACluster = pin.isSet();
    if (pin.hear(address, named)) {
      if (hadACluster) {
        router.forgetRoutes();
      }
      List.copyOf(connections.values()).forEach(connection -> connection.keepTo(pin));
    }
  }

  private void answeredLocally(String address, long id, Answer answer) {
    if (loop.inEventLoop()) {
      router.answered(address, id, answer);
    } else {
      loop.execute(() -> router.answered(address, id, answer));
    }
  }
}
