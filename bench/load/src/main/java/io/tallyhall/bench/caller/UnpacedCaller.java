package io.tallyhall.bench.caller;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.util.concurrent.Future;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import io.tallyhall.routing.AttemptListener;
import io.tallyhall.routing.Router;
import io.tallyhall.transport.LinkSettings;
import io.tallyhall.wire.FrameWriter;
import io.tallyhall.wire.Frames;
import io.tallyhall.wire.Hello;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Sends every attempt at once in the binary protocol. It ignores its pace, its window and announced
 * routes, and joins no resends.
 */
public final class UnpacedCaller implements Caller {
  private static final int MAX_HOPS = 4;
  private static final long MAX_UNSENT_BYTES = 64 << 20;
  private static final long SWEEP_MS = 250;

  /** A node that owes answers is avoided after the first silence, and dropped after the second. */
  private static final int SWEEPS_BEFORE_AVOIDING = 3;

  private static final int SWEEPS_BEFORE_DROPPING = 40;

  private record Attempt(
      Request request, Position position, long timeoutMs, AttemptListener listener, int hops) {}

  private final EventLoop loop;
  private final LinkSettings settings;
  private final Map<String, Connection> connections = new HashMap<>();

  /** By last position. The route heard last wins, since a wrong one only costs a hop. */
  private final NavigableMap<Position, Route> routes = new TreeMap<>();

  private final Future<?> sweeper;
  private long lastId;
  private boolean closed;

  public UnpacedCaller(EventLoop loop, LinkSettings settings) {
    this.loop = loop;
    this.settings = settings;
    sweeper = loop.scheduleWithFixedDelay(this::sweep, SWEEP_MS, SWEEP_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void attempt(
      Request request, Position position, long timeoutMs, AttemptListener listener) {
    send(new Attempt(request, position, timeoutMs, listener, 0));
  }

  @Override
  public void close() {
    closed = true;
    sweeper.cancel(false);
    List.copyOf(connections.values()).forEach(Link::end);
  }

  private void send(Attempt attempt) {
    if (closed) {
      attempt.listener().answered(Link.NEVER_SENT);
    } else {
      connections.computeIfAbsent(aim(attempt.position()), Connection::new).send(attempt);
    }
  }

  /** The leader if it is known, or else any node, which answers with a route. */
  private String aim(Position position) {
    Map.Entry<Position, Route> entry = routes.ceilingEntry(position);
    Route route = entry == null ? null : entry.getValue();
    if (route != null && route.leader() != null && route.bounds().contains(position)) {
      return route.leader();
    }
    return settings.seeds().get(ThreadLocalRandom.current().nextInt(settings.seeds().size()));
  }

  private void answered(Attempt attempt, Answer answer) {
    if (answer instanceof Answer.Onward onward
        && attempt.request() instanceof Request.Decide decide) {
      Request next = decide.sentOn(onward);
      send(new Attempt(next, next.position(), attempt.timeoutMs(), attempt.listener(), 0));
      return;
    }

    if (answer instanceof Answer.Retry retry && retry.route() != null) {
      Route route = retry.route();
      routes.subMap(route.bounds().first(), route.bounds().last()).clear();
      routes.put(route.bounds().last(), route);
      if (retry.status() == Status.MOVING
          && retry.retryAfterMs() == 0
          && attempt.hops() < MAX_HOPS) {
        send(
            new Attempt(
                attempt.request(),
                attempt.position(),
                attempt.timeoutMs(),
                attempt.listener(),
                attempt.hops() + 1));
        return;
      }
    }
    attempt.listener().answered(answer);
  }

  private void sweep() {
    for (Connection connection : List.copyOf(connections.values())) {
      connection.silentSweeps = connection.unanswered.isEmpty() ? 0 : connection.silentSweeps + 1;
      if (connection.silentSweeps >= SWEEPS_BEFORE_DROPPING) {
        connection.end();
      } else if (connection.silentSweeps >= SWEEPS_BEFORE_AVOIDING) {
        forgetRoutesTo(connection.address);
      }
    }
  }

  private void forgetRoutesTo(String address) {
    routes.values().removeIf(route -> address.equals(route.leader()));
  }

  private final class Connection extends Link<ByteBuf> {
    private final String address;
    private final FrameWriter requests = new FrameWriter();
    private final Long2ObjectMap<Attempt> unanswered = new Long2ObjectOpenHashMap<>();
    private boolean greeted;
    private int silentSweeps;

    Connection(String address) {
      this.address = address;
      int length = Frames.LENGTH_BYTES;
      open(
          loop,
          address,
          settings.tls(),
          new LengthFieldBasedFrameDecoder(Frames.MAX_ANSWER_FRAME_BYTES, 0, length, 0, length));
    }

    void send(Attempt attempt) {
      if (greeted && requests.isEmpty()) {
        loop.execute(this::flush);
      }
      unanswered.put(++lastId, attempt);
      requests.request(lastId, attempt.timeoutMs(), attempt.request());
    }

    @Override
    void connected() {
      write(Unpooled.wrappedBuffer(Hello.of(settings.token()).toFrame()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      silentSweeps = 0;
      if (!greeted) {
        greeted = true;
        flush();
      } else if (!hasEnded()) {
        byte[] body = ByteBufUtil.getBytes(frame);
        Frames.readAnswers(body, 0, body.length, this::answerRead);
      }
    }

    private void answerRead(long id, Answer answer) {
      if (id != Router.ANNOUNCEMENT) {
        answered(unanswered.remove(id), answer);
      }
    }

    @Override
    void ended() {
      connections.remove(address);
      forgetRoutesTo(address);
      Answer answer = greeted ? LOST : NEVER_SENT;
      unanswered.values().forEach(attempt -> attempt.listener().answered(answer));
    }

    private void flush() {
      if (unsentBytes() > MAX_UNSENT_BYTES) {
        end();
      } else if (!hasEnded() && !requests.isEmpty()) {
        ByteBuf frames = ByteBufAllocator.DEFAULT.ioBuffer(requests.size());
        requests.drainTo(frames::writeBytes);
        write(frames);
      }
    }
  }
}
