package io.tallyhall.transport;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FlowControl;
import io.tallyhall.api.Request;
import io.tallyhall.routing.Router;
import io.tallyhall.transport.socket.DelayedAcks;
import io.tallyhall.transport.socket.DirectSocket;
import io.tallyhall.transport.socket.FrameSplitter;
import io.tallyhall.transport.socket.PacedFlush;
import io.tallyhall.wire.ClusterName;
import io.tallyhall.wire.FrameWriter;
import io.tallyhall.wire.Frames;
import io.tallyhall.wire.Hello;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one node, from its first request until it closes. Requests wait for the node's
 * hello, so a connection that fails before then has left nothing in doubt.
 */
final class Connection implements DirectSocket.Listener, Frames.AnswerHandler {
  /** The router pings a node that owes answers, so one this quiet is unused or gone. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** After this many looks, a second apart, at a node that owes answers and says nothing. */
  private static final int LOOKS_BEFORE_PROBE = 3;

  /**
   * A node that has just woken answers on its old connections within this of greeting a new one.
   */
  private static final long WAKING_MS = 500;

  private static final int MAX_READ_BYTES = 64 << 10;

  /** For each of connecting, TLS and the hello: two round trips of 3 s, and some slack. */
  private static final long STEP_TIMEOUT_SECONDS = 8;

  /** A node that takes no more than this is not reading, and is dropped. */
  private static final long MAX_UNSENT_BYTES = 64 << 20;

  private static final Pattern ADDRESS = Pattern.compile("([^/\\s]+):(\\d{1,5})");

  private final String address;
  private final EventLoop loop;
  private final Router router;
  private final Function<@Nullable ClusterName, @Nullable String> objection;
  private final Runnable forget;
  private final FrameWriter requests = new FrameWriter();
  private final PacedFlush pacedFlush;
  private final FrameSplitter frames =
      new FrameSplitter(Frames.MAX_ANSWER_FRAME_BYTES, this::frameRead, kept -> {});
  private byte[] hello = {};
  private @Nullable Channel channel;
  private @Nullable DirectSocket socket;
  private @Nullable DelayedAcks acks;
  private @Nullable Future<?> timeout;
  private @Nullable ClusterName cluster;
  private long heardNanos;

  /** Makes a second connection to the same node. */
  private Consumer<Connection> dial = connection -> {};

  /** If this one only finds out whether the node greets: who is told. */
  private @Nullable Consumer<@Nullable Hello> probesFor;

  private @Nullable Hello probedHello;
  private @Nullable Connection probe;
  private boolean isOwedAnswers;
  private int silentLooks;
  private boolean greeted;
  private boolean ended;
  private int version;

  /** {@code objection} says why a node of that cluster must be sent nothing, or gives null. */
  Connection(
      String address,
      EventLoop loop,
      Router router,
      Function<@Nullable ClusterName, @Nullable String> objection,
      Runnable forget) {
    this.objection = objection;
    this.address = address;
    this.loop = loop;
    this.router = router;
    this.forget = forget;
    this.pacedFlush = new PacedFlush(loop, this::flush);
  }

  static InetSocketAddress parseAddress(String address) {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches()) {
      throw new IllegalArgumentException("a node's address must be host:port, not " + address);
    }
    return InetSocketAddress.createUnresolved(parts.group(1), Integer.parseInt(parts.group(2)));
  }

  /**
   * Makes this a connection that ends with the node's hello, and passes that on, or null if none
   * came.
   */
  Connection asProbe(Consumer<@Nullable Hello> listener) {
    probesFor = listener;
    return this;
  }

  void open(Bootstrap bootstrap, LinkSettings settings) {
    dial = connection -> connection.open(bootstrap, settings);
    InetSocketAddress remote = parseAddress(address);
    hello = Hello.of(settings.token(), settings.wantsWaits()).toFrame();
    ChannelFuture connecting =
        BackgroundResolver.SHARED.connect(
            bootstrap.clone().handler(initializer(remote, settings.tls())), remote);
    channel = connecting.channel();
    awaitStep("its name was not looked up, or it was not reached, in time");
    var unused =
        connecting.addListener(
            result -> {
              if (!result.isSuccess()) {
                end(String.valueOf(result.cause().getMessage()));
              } else if (settings.tls() != null) {
                awaitStep("it did not finish the TLS handshake; is this a node's binary port?");
              }
            });
  }

  void send(long id, long timeoutMs, Request request) {
    if (greeted) {
      pacedFlush.request();
    }
    isOwedAnswers = true;
    requests.request(id, timeoutMs, request);
  }

  boolean confirmsHolds() {
    return version > Hello.OLDEST_VERSION;
  }

  void close() {
    end("the client is closed");
  }

  /** Ends it if it has reached a node that the client no longer calls. */
  void keepTo(ClusterPin pin) {
    String problem = greeted ? pin.objectionTo(cluster) : null;
    if (problem != null) {
      end(problem);
    }
  }

  @Override
  public void opened() {
    awaitStep("it sent no hello; is this a node's binary port?");
    requireNonNull(socket).write(hello, 0, hello.length);
  }

  @Override
  public void received(byte[] bytes, int offset, int length) {
    heardNanos = loop.ticker().nanoTime();
    isOwedAnswers = !greeted;
    silentLooks = 0;
    frames.write(bytes, offset, length);
  }

  private void frameRead(byte[] body, int offset, int length) {
    if (ended) {
      return;
    }
    if (greeted) {
      Frames.readAnswers(body, offset, length, this);
      return;
    }
    Hello theirs = Hello.read(body, offset, length);
    cluster = theirs.cluster();
    String problem =
        theirs.version() >= Hello.OLDEST_VERSION && theirs.version() <= Hello.VERSION
            ? objection.apply(cluster)
            : "it speaks protocol version %d, and this client %d to %d; upgrade the %s"
                .formatted(
                    theirs.version(),
                    Hello.OLDEST_VERSION,
                    Hello.VERSION,
                    theirs.version() < Hello.OLDEST_VERSION ? "node" : "client");
    if (problem != null) {
      end(problem);
    } else if (probesFor != null) {
      probedHello = theirs;
      end("the node greets");
    } else if (!ended) {
      greeted = true;
      version = theirs.version();
      cancelTimeout();
      watchForSilence();
      flush();
    }
  }

  @Override
  public void answer(long id, Answer answer) {
    router.answered(address, id, answer);
  }

  @Override
  public void flowControl(FlowControl flow) {
    pacedFlush.setGapMicros(flow.paceMicros());
    router.resizeWindow(address, flow.window());
  }

  @Override
  public void closed(@Nullable Throwable cause) {
    end(
        cause == null
            ? "it closed the connection; check the port and whether it needs TLS"
            : String.valueOf(cause.getMessage()));
  }

  private void awaitStep(String otherwise) {
    cancelTimeout();
    if (!ended && !loop.isShuttingDown()) {
      timeout = loop.schedule(() -> end(otherwise), STEP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  private void watchForSilence() {
    if (loop.ticker().nanoTime() - heardNanos >= IDLE_NANOS) {
      end("it was idle");
      return;
    }
    timeout = loop.schedule(this::watchForSilence, 1, TimeUnit.SECONDS);
    if (isOwedAnswers && ++silentLooks == LOOKS_BEFORE_PROBE && (probe == null || probe.ended)) {
      // A NAT may have forgotten this connection. If the node is only slow, it must stay.
      probe = new Connection(address, loop, router, objection, () -> {}).asProbe(this::probed);
      dial.accept(probe);
    }
  }

  private void probed(@Nullable Hello theirs) {
    if (theirs != null) {
      var unused = loop.schedule(this::endIfStillSilent, WAKING_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void endIfStillSilent() {
    if (silentLooks >= LOOKS_BEFORE_PROBE) {
      end("it answers only on new connections");
    }
  }

  private ChannelInitializer<Channel> initializer(
      InetSocketAddress remote, @Nullable SslContext tls) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel made) {
        SSLEngine engine =
            tls == null
                ? null
                : tls.newEngine(made.alloc(), remote.getHostString(), remote.getPort());
        acks = new DelayedAcks(made);
        socket = new DirectSocket(made, engine, MAX_READ_BYTES, Connection.this);
      }
    };
  }

  private void flush() {
    if (ended || socket == null) {
      return;
    }
    if (socket.queuedBytes() > MAX_UNSENT_BYTES) {
      end("it is not reading");
    } else {
      requireNonNull(acks).sendingAfter(loop.ticker().nanoTime() - heardNanos);
      requests.drainTo(socket);
    }
  }

  private void end(String reason) {
    if (ended) {
      return;
    }
    ended = true;
    forget.run();
    if (probe != null) {
      probe.close();
    }
    if (probesFor != null) {
      probesFor.accept(probedHello);
    } else if (greeted) {
      router.broken(address);
    } else {
      router.unreachable(address, reason);
    }
    cancelTimeout();
    if (socket != null) {
      socket.close();
    } else if (channel != null) {
      var unused = channel.close();
    }
  }
}
