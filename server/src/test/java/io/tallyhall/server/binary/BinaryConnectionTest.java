package io.tallyhall.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.cluster.messaging.RouteAnnouncer.Stake;
import io.tallyhall.server.net.CallerMemory;
import io.tallyhall.server.net.FrameFilter;
import io.tallyhall.server.net.IoThread;
import io.tallyhall.server.runtime.DecisionBridge;
import io.tallyhall.server.runtime.SystemClock;
import io.tallyhall.server.security.Tokens;
import io.tallyhall.wire.ClusterName;
import io.tallyhall.wire.FrameWriter;
import io.tallyhall.wire.Hello;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With requests that are answered without a node, as on a connection that is not admitted. */
class BinaryConnectionTest {
  private EmbeddedChannel channel;
  private final CallerMemory memory = new CallerMemory(50_000, () -> 0);

  private BinaryConnection connection;
  private DecisionBridge bridge;
  private int timesBehind;
  private ClusterName cluster = new ClusterName(7, 0);

  @BeforeEach
  void greet() {
    open(false);
  }

  @SuppressWarnings("NullAway")
  private void open(boolean admitted) {
    channel = new EmbeddedChannel();
    bridge = new DecisionBridge(null, new Unpaced(), 1 << 30, new SystemClock(), null);
    connection =
        new BinaryConnection(
            channel,
            null,
            FrameFilter.NONE,
            memory.open(channel),
            bridge,
            null,
            hello -> hello.answerFrom(cluster, "n1"),
            () -> cluster,
            new Tokens(null, () -> 0),
            admitted);
    receive(Unpooled.wrappedBuffer(Hello.of("").toFrame()));
  }

  @Test
  void noAnswerLeavesUnderAHelloFromBeforeARestore() {
    ask();
    cluster = new ClusterName(7, 1);
    ask();
    assertThat(channel.outboundMessages()).as("the hello and the first answer").hasSize(2);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aFlushThatFailsClosesTheConnection() {
    ask();
    assertThat(channel.outboundMessages()).as("the hello and an answer").hasSize(2);
    channel.config().setAllocator(new Exhausted());
    ask();
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void routesTakeAPacketOfTheirOwnOnlyIfTheySaveATimeoutOrNoAnswerComes() {
    open(true);
    channel.freezeTime();
    askNothing();
    var routes = new Answer.Routes(List.of(new Route(1, Bounds.ALL, 1, 1, "a:1", List.of("a:1"))));
    connection.announce(routes, Stake.A_TIMEOUT);
    channel.runPendingTasks();
    assertThat(channel.outboundMessages()).as("the hello, an answer and the routes").hasSize(3);

    connection.announce(routes, Stake.NOTHING);
    channel.runPendingTasks();
    connection.announce(routes, Stake.A_REDIRECT);
    channel.runPendingTasks();
    askNothing();
    assertThat(channel.outboundMessages()).hasSize(4);

    connection.announce(routes, Stake.NOTHING);
    channel.runPendingTasks();
    channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
    channel.runPendingTasks();
    assertThat(channel.outboundMessages()).hasSize(5);
  }

  @Test
  void aPacedCallerHearsOfAHandoverAtOnce() {
    open(true);
    channel.freezeTime();
    bridge.expect(120_000, 200);
    askNothing();
    assertThat(connection.paceMicros()).isPositive();

    connection.announce(new Answer.Routes(List.of()), Stake.A_REDIRECT);
    channel.runPendingTasks();
    assertThat(channel.outboundMessages()).as("the hello, an answer and the routes").hasSize(3);
  }

  @Test
  void aFrameThatNeverEndsCountsAgainstItsSender() {
    receive(Unpooled.buffer().writeInt(200_000).writeZero(10_000));
    assertThat(memory.heldBytes()).isGreaterThan(10_000);
    assertThat(channel.isOpen()).isTrue();
    receive(Unpooled.buffer().writeZero(50_000));
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aFullReadInTheMiddleOfAFrameKeepsTheThreadAwake() {
    receive(Unpooled.buffer().writeInt(32_000).writeZero(1_000));
    assertThat(timesBehind).isZero();
    receive(Unpooled.buffer().writeZero(20_000));
    assertThat(timesBehind).isOne();
  }

  @Test
  void aCallerWithoutAccessIsRefusedUnreadAndThenRests() {
    channel.freezeTime();
    // Each is an id, a timeout and an empty request, which decoding would find invalid.
    receive(Unpooled.buffer().writeInt(3 * 2_000).writeZero(3 * 2_000));
    assertThat(channel.isOpen()).isTrue();
    assertThat(channel.config().isAutoRead()).isFalse();

    channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  /** As a socket would: into the buffers that the channel offers. */
  private void receive(ByteBuf bytes) {
    while (bytes.isReadable() && channel.isOpen()) {
      ByteBuf read =
          channel.config().getRecvByteBufAllocator().newHandle().allocate(channel.alloc());
      channel.writeInbound(
          read.writeBytes(bytes, Math.min(read.writableBytes(), bytes.readableBytes())));
    }
  }

  /** An empty request, which is answered as invalid. */
  private void askNothing() {
    receive(Unpooled.buffer().writeInt(3).writeZero(3));
  }

  private void ask() {
    FrameWriter requests = new FrameWriter();
    requests.request(1, 1_000, Request.Decide.lookup("w", "k"));
    requests.drainTo(
        (bytes, offset, length) -> receive(Unpooled.copiedBuffer(bytes, offset, length)));
  }

  private final class Unpaced implements IoThread {
    @Override
    public EventLoop loop() {
      return channel.eventLoop();
    }

    @Override
    public void executeSoon(Runnable task) {
      loop().execute(task);
    }

    @Override
    public void fellBehind() {
      timesBehind++;
    }

    @Override
    public long occupiedNanos() {
      return 0;
    }
  }

  private static final class Exhausted extends AbstractByteBufAllocator {
    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
      return newDirectBuffer(initialCapacity, maxCapacity);
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
      throw new OutOfMemoryError("no direct memory");
    }

    @Override
    public boolean isDirectBufferPooled() {
      return false;
    }
  }
}
