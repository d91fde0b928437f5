package io.tallyhall.bench.caller;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.Future;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.routing.AttemptListener;
import io.tallyhall.transport.LinkSettings;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Calls one node at a time over HTTP/1.1. A connection carries one call at a time. What finds no
 * free connection waits here, until its timeout has passed. Behind a standing queue the newest goes
 * first, or every call would leave with no time left, however quick the node.
 */
public final class HttpCaller implements Caller {
  private static final int MAX_CONNECTIONS = 256;
  private static final long SWEEP_MS = 50;

  /** A node answers within 2 s, so one that takes longer than this is frozen or cut off. */
  static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  record Attempt(
      Request request, long beganAt, long timeoutAt, boolean isPaced, AttemptListener listener) {
    static Attempt of(Request request, long timeoutMs, AttemptListener listener) {
      long now = System.nanoTime();
      return new Attempt(request, now, now + timeoutMs * 1_000_000, false, listener);
    }

    boolean isShortOfTime(long now) {
      return now - beganAt > (timeoutAt - beganAt) / 4;
    }

    boolean isOverdue(long now) {
      return now - timeoutAt > 0;
    }
  }

  private final EventLoop loop;
  private final LinkSettings settings;
  private final NodeChoice nodes;

  private final HttpJson json = new HttpJson();
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Deque<Connection> idle = new ArrayDeque<>();
  private final Deque<List<Attempt>> waiting = new ArrayDeque<>();
  private final Runnable dispatch = this::dispatch;
  private final Future<?> sweeper;
  private long silenceNanos = SILENCE_NANOS;
  private int opening;
  private boolean dispatchScheduled;
  private boolean closed;
  private boolean usesGate;
  private boolean hangsUp;
  private long namedTimeoutMs;
  private int callsInATurn;

  public HttpCaller(EventLoop loop, LinkSettings settings, NodeChoice nodes) {
    this.loop = loop;
    this.settings = settings;
    this.nodes = nodes;
    sweeper = loop.scheduleWithFixedDelay(this::sweep, SWEEP_MS, SWEEP_MS, TimeUnit.MILLISECONDS);
  }

  /** From now on it hangs up as soon as the Python and TypeScript clients do. */
  public HttpCaller asPatientAsTheClients() {
    silenceNanos = TimeUnit.MILLISECONDS.toNanos(2_250);
    return this;
  }

  /** From now on it closes the connection of a call that times out, as most HTTP libraries do. */
  public HttpCaller hangingUp() {
    hangsUp = true;
    return this;
  }

  void nameTimeout(long timeoutMs) {
    namedTimeoutMs = timeoutMs;
  }

  /** What a full node allows a batch, or 0, by the response whose answer is being told. */
  int callsInATurn() {
    return callsInATurn;
  }

  /** From now on it charges as nginx does. */
  public HttpCaller throughTheGate() {
    usesGate = true;
    return this;
  }

  @Override
  public void attempt(
      Request request, Position position, long timeoutMs, AttemptListener listener) {
    call(List.of(Attempt.of(request, timeoutMs, listener)));
  }

  /** Several decisions go as one streamed batch. */
  void call(List<Attempt> attempts) {
    waiting.add(attempts);
    dispatchSoon();
  }

  @Override
  public void close() {
    closed = true;
    sweeper.cancel(false);
    List.copyOf(connections).forEach(Link::end);
  }

  private FullHttpRequest single(Request request) {
    FullHttpRequest gated = usesGate ? GateRequests.overHttp(request) : null;
    return gated == null ? json.single(request) : gated;
  }

  private void dispatchSoon() {
    if (!dispatchScheduled && !waiting.isEmpty()) {
      dispatchScheduled = true;
      loop.execute(dispatch);
    }
  }

  private void sweep() {
    long now = System.nanoTime();
    connections.stream().filter(each -> each.isGivenUp(now)).toList().forEach(Connection::giveUp);
    dispatch();
  }

  private void dispatch() {
    dispatchScheduled = false;
    long now = System.nanoTime();
    while (!waiting.isEmpty() && (closed || waiting.getFirst().getLast().isOverdue(now))) {
      waiting.removeFirst().forEach(attempt -> attempt.listener().answered(Link.NEVER_SENT));
    }
    while (!waiting.isEmpty() && !idle.isEmpty()) {
      Connection next = idle.getLast();
      if (next.address.equals(nodes.current())) {
        boolean isBehind = waiting.getFirst().getLast().isShortOfTime(now);
        idle.removeLast().send(isBehind ? waiting.removeLast() : waiting.removeFirst());
      } else {
        next.end();
      }
    }
    while (waiting.size() > opening && connections.size() < MAX_CONNECTIONS) {
      opening++;
      connections.add(new Connection(nodes.current()));
    }
  }

  private final class Connection extends Link<HttpObject> {
    private final String address;
    private final ByteBuf unread = Unpooled.buffer();

    /** The listeners of the call under way, by index, until each has its answer. */
    private @Nullable AttemptListener[] listeners = new AttemptListener[0];

    private @Nullable Future<?> silence;
    private long askedNanos = System.nanoTime();
    private @Nullable Attempt lastToTimeOut;
    private boolean opened;
    private boolean streamed;
    private boolean keepAlive;
    private int allowedCalls;

    Connection(String address) {
      this.address = address;
      open(loop, address, settings.tls(), new HttpClientCodec());
    }

    void send(List<Attempt> call) {
      listeners = call.stream().map(Attempt::listener).toArray(AttemptListener[]::new);
      FullHttpRequest request =
          call.size() == 1
              ? single(call.getFirst().request())
              : json.batch(call.stream().map(it -> (Request.Decide) it.request()).toList());
      request.headers().set(HttpHeaderNames.HOST, address);
      if (!settings.token().isEmpty()) {
        request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + settings.token());
      }
      if (namedTimeoutMs > 0) {
        request.headers().set("tallyhall-timeout", namedTimeoutMs);
      }
      if (call.getFirst().isPaced()) {
        request.headers().set("tallyhall-paced", true);
      }
      allowedCalls = 0;
      askedNanos = System.nanoTime();
      lastToTimeOut = call.getLast();
      long waitNanos = hangsUp ? lastToTimeOut.timeoutAt() - askedNanos : silenceNanos;
      silence = loop.schedule(this::end, waitNanos, TimeUnit.NANOSECONDS);
      write(request);
    }

    /** An impatient client's request is silent while it connects too. */
    boolean isGivenUp(long now) {
      if (!opened) {
        boolean isImpatient =
            namedTimeoutMs > 0 && namedTimeoutMs < BatchingCaller.SHORT_TIMEOUT_MS;
        return isImpatient
            && now - askedNanos > TimeUnit.MILLISECONDS.toNanos(namedTimeoutMs)
            && nodes.isSilent(address, askedNanos);
      }
      return lastToTimeOut != null
          && lastToTimeOut.isOverdue(now)
          && nodes.isSilent(address, askedNanos);
    }

    /** The request stays open, and late answers are dropped. */
    void giveUp() {
      if (!opened) {
        end();
        return;
      }
      lastToTimeOut = null;
      nodes.fellSilent(address, askedNanos);
      for (int index = 0; index < listeners.length; index++) {
        tell(index, LOST);
      }
    }

    @Override
    void connected() {
      opened = true;
      opening--;
      idle.add(this);
      dispatchSoon();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message)
        throws IOException {
      if (message instanceof HttpResponse head) {
        keepAlive = HttpUtil.isKeepAlive(head);
        streamed = head.headers().containsValue(HttpHeaderNames.CONTENT_TYPE, HttpJson.LINES, true);
        allowedCalls = head.headers().getInt("tallyhall-full", 0);
        if (head.headers().contains("tallyhall-elsewhere")) {
          nodes.askedToLeave(address);
        }
      }
      if (message instanceof HttpContent content && !hasEnded()) {
        unread.writeBytes(content.content());
        if (streamed) {
          readLines();
        }
        if (content instanceof LastHttpContent) {
          callEnded();
        }
      }
    }

    @Override
    void ended() {
      opening -= opened ? 0 : 1;
      connections.remove(this);
      if (!idle.remove(this)) {
        nodes.fellSilent(address, askedNanos);
      }
      answerRest(LOST);
    }

    private void readLines() throws IOException {
      for (int length; (length = unread.bytesBefore((byte) '\n')) >= 0; ) {
        HttpJson.Reply reply = json.read(unread.readSlice(length + 1));
        answer(reply.index(), json.answer(reply));
      }
      unread.discardReadBytes();
    }

    /** A batch that is refused whole has one answer for all its requests. */
    private void callEnded() throws IOException {
      Answer rest = streamed ? LOST : json.answer(json.read(unread));
      unread.clear();
      answerRest(rest);
      idle.add(this);
      if (!keepAlive) {
        end();
      }
      dispatchSoon();
    }

    private void answerRest(Answer answer) {
      lastToTimeOut = null;
      if (silence != null) {
        silence.cancel(false);
      }
      for (int index = 0; index < listeners.length; index++) {
        answer(index, answer);
      }
    }

    private void answer(int index, Answer answer) {
      if (listeners[index] != null && !hasEnded()) {
        nodes.answered(address, answer, allowedCalls > 0);
      }
      tell(index, answer);
    }

    private void tell(int index, Answer answer) {
      AttemptListener listener = listeners[index];
      listeners[index] = null;
      callsInATurn = allowedCalls;
      if (listener != null) {
        listener.answered(answer);
      }
    }
  }
}
