package io.tallyhall.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FlowControl;
import io.tallyhall.api.Request;
import io.tallyhall.routing.Router;
import io.tallyhall.wire.FrameWriter;
import io.tallyhall.wire.Frames;
import io.tallyhall.wire.Hello;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one node, from its first request until it closes. Requests wait for the node's
 * hello, so a connection that fails before then has left nothing in doubt.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf>
    implements Frames.AnswerHandler {
  /** The router pings a node that owes answers, so one this quiet is unused or gone. */
  private static final long IDLE_SECONDS = 15;

  private static final long HELLO_TIMEOUT_SECONDS = 5;

  /** A node that takes no more than this is not reading, and is dropped. */
  private static final long MAX_UNSENT_BYTES = 64 << 20;

  private static final Pattern ADDRESS = Pattern.compile("([^/\\s]+):(\\d{1,5})");

  /** A TLS handshake takes milliseconds, for which the calls to other nodes would wait. */
  private static final Executor HANDSHAKES = handshakeThreads();

  private final String address;
  private final EventLoop loop;
  private final Router router;
  private final Runnable forget;
  private final FrameWriter requests = new FrameWriter();
  private final PacedFlush pacedFlush;
  private @Nullable Channel channel;

  private boolean greeted;
  private boolean ended;

  Connection(String address, EventLoop loop, Router router, Runnable forget) {
    this.address = address;
    this.loop = loop;
    this.router = router;
    this.forget = forget;
    this.pacedFlush = new PacedFlush(loop, this::flush);
  }

  /** The queue has at most one task for each connection. */
  private static Executor handshakeThreads() {
    var pool =
        new ThreadPoolExecutor(
            2,
            2,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("tallyhall-tls", true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  static InetSocketAddress parseAddress(String address) {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches()) {
      throw new IllegalArgumentException("a node's address must be host:port, not " + address);
    }
    return InetSocketAddress.createUnresolved(parts.group(1), Integer.parseInt(parts.group(2)));
  }

  void open(Bootstrap bootstrap, ClientSettings settings) {
    InetSocketAddress remote = parseAddress(address);
    ChannelFuture connecting =
        bootstrap.clone().handler(pipeline(remote, settings.tls())).connect(remote);
    Channel opened = connecting.channel();
    channel = opened;
    var unused =
        connecting.addListener(
            result -> {
              if (result.isSuccess()) {
                write(opened, Unpooled.wrappedBuffer(Hello.of(settings.token()).toFrame()));
              } else {
                end(String.valueOf(result.cause().getMessage()));
              }
            });
    new LoopScheduler(loop)
        .after(
            TimeUnit.SECONDS.toNanos(HELLO_TIMEOUT_SECONDS),
            () -> {
              if (!greeted) {
                end(
                    connecting.isSuccess()
                        ? "it sent no hello; is this a node's binary port?"
                        : "its name was not looked up, or it was not reached, in time");
              }
            });
  }

  void send(long id, long timeoutMs, Request request) {
    if (greeted) {
      pacedFlush.request();
    }
    requests.request(id, timeoutMs, request);
  }

  void close() {
    end("the client is closed");
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (ended) {
      return;
    }
    byte[] body = ByteBufUtil.getBytes(frame);
    if (greeted) {

      Frames.readAnswers(body, 0, body.length, this);
      return;
    }
    int version = Hello.read(body, 0, body.length).version();
    if (version == Hello.VERSION) {
      greeted = true;
      flush();
    } else {
      end("it speaks protocol version " + version + ", and this client " + Hello.VERSION);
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
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      end("it was idle");
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    end(String.valueOf(cause.getMessage()));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    end("it closed the connection; check the port and whether it needs TLS");
  }

  private ChannelInitializer<Channel> pipeline(InetSocketAddress remote, @Nullable SslContext tls) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel socket) {
        if (tls != null) {
          socket
              .pipeline()
              .addLast(
                  tls.newHandler(
                      socket.alloc(), remote.getHostString(), remote.getPort(), HANDSHAKES));
        }
        int length = Frames.LENGTH_BYTES;
        socket
            .pipeline()
            .addLast(
                new IdleStateHandler(IDLE_SECONDS, 0, 0, TimeUnit.SECONDS),
                new LengthFieldBasedFrameDecoder(
                    Frames.MAX_ANSWER_FRAME_BYTES, 0, length, 0, length),
                Connection.this);
      }
    };
  }

  private void flush() {
    Channel socket = channel;
    if (ended || socket == null || requests.isEmpty()) {
      return;
    }
    if (socket.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      end("it is not reading");
      return;
    }
    ByteBuf frames;
    try {
      frames = socket.alloc().ioBuffer(requests.size());
    } catch (OutOfMemoryError e) {
      // Left open, the connection would gather requests that nothing flushes.
      end(String.valueOf(e.getMessage()));
      return;
    }
    requests.drainTo(frames::writeBytes);
    write(socket, frames);
  }

  private static void write(Channel socket, ByteBuf bytes) {
    var unused = socket.writeAndFlush(bytes, socket.voidPromise());
  }

  private void end(String reason) {
    if (ended) {
      return;
    }
    ended = true;
    forget.run();
    if (greeted) {
      router.broken(address);
    } else {
      router.unreachable(address, reason);
    }
    if (channel != null) {
      var unused = channel.close();
    }
  }
}
