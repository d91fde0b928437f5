package io.tallyhall.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.routing.Resender;
import io.tallyhall.server.gateway.ClusterLink;
import io.tallyhall.server.gateway.FollowUps;
import io.tallyhall.server.gateway.Gate;
import io.tallyhall.server.gateway.GateCall;
import io.tallyhall.server.gateway.RateLimitHeaders;
import io.tallyhall.server.metrics.Metrics;
import io.tallyhall.server.security.Access;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Gives each I/O thread a {@link Gate}, and answers its calls as a proxy's users see them. */
public final class Gateways {
  private static final CompletableFuture<OptionalLong> NO_WAIT =
      CompletableFuture.completedFuture(OptionalLong.empty());

  private record OfThread(
      Gate gate, RateLimitHeaders headers, DenialWaits waits, DenialWaits.Reader reader) {}

  private final Map<EventLoop, OfThread> threads = new ConcurrentHashMap<>();
  private final FollowUps.Counts followUps = new FollowUps.Counts(Runtime.getRuntime().maxMemory());
  private final LongAdder deciding = new LongAdder();

  Gateways(Metrics metrics) {
    metrics.gauge(
        "gateway_follow_ups", "Calls that this node is finishing for a proxy", followUps.open::sum);
    metrics.counter(
        "tallyhall_gateway_refunds_total",
        "Charges given back because the proxy never heard of them",
        followUps.refunded::sum);
    metrics.counter(
        "tallyhall_gateway_abandoned_total",
        "Follow-ups given up, for want of room or after an hour",
        followUps.abandoned::sum);
  }

  public void addThread(EventLoop thread, Forwarder forwarder) {
    ClusterLink link = new Link(thread, forwarder);
    threads.put(
        thread,
        new OfThread(
            new Gate(link, followUps),
            new RateLimitHeaders(link),
            new DenialWaits(System::nanoTime),
            new DenialWaits.Reader(link::send, link::after)));
  }

  /** With those whose proxy has stopped waiting. */
  long callsUnderWay() {
    return deciding.sum() + followUps.open.sum();
  }

  /** Answers once, on that thread. {@code reader} may throw {@link InvalidRequestException}. */
  public void pass(
      EventLoop thread,
      Supplier<GateCall> reader,
      Access access,
      BooleanSupplier callerWaits,
      Consumer<GateAnswer> done) {
    OfThread own = requireNonNull(threads.get(thread));
    GateCall call;
    Request.Decide request;
    try {
      call = reader.get();
      request = own.gate.requestFor(call);
    } catch (InvalidRequestException e) {
      done.accept(GateAnswer.refusing(EchoedFields.refusal(e)));
      return;
    }
    Answer refusal = access.refuse(request);
    if (refusal != null) {
      done.accept(GateAnswer.refusing(refusal));
      return;
    }
    deciding.increment();
    own.gate.decide(
        request,
        callerWaits,
        decision -> {
          CompletableFuture<OptionalLong> wait =
              decision instanceof Answer.Denied denied
                  ? own.waits
                      .find(request, denied, own.reader)
                      .exceptionally(_ -> OptionalLong.empty())
                  : NO_WAIT;
          var _ =
              own.headers
                  .after(request, decision)
                  .thenAcceptBoth(
                      wait,
                      (rateLimit, waitMs) -> {
                        Answer told =
                            own.gate.conclude(call, request, decision, callerWaits.getAsBoolean());
                        deciding.decrement();
                        done.accept(
                            new GateAnswer(
                                told, request.workspace(), request.key(), rateLimit, waitMs));
                      })
                  .exceptionally(Gateways::logFailure);
        });
  }

  private static @Nullable Void logFailure(Throwable cause) {
    LoggerFactory.getLogger(Gateways.class).error("Failed to answer a gateway", cause);
    return null;
  }

  private record Link(EventLoop thread, Forwarder forwarder) implements ClusterLink {
    @Override
    public void send(Request request, BooleanSupplier wanted, Consumer<Answer> answered) {
      if (!forwarder.admission().mayForward(request)) {
        answered.accept(Forwarder.FULL);
        return;
      }
      var place = forwarder.admission().forward(request);
      forwarder.send(
          request,
          0,
          new Resender.Listener() {
            @Override
            public void ended(Answer answer, boolean resent) {
              place.leave();
              answered.accept(answer);
            }

            @Override
            public boolean wantsResends() {
              return wanted.getAsBoolean();
            }
          });
    }

    @Override
    public void after(long delayMs, Runnable task) {
      var _ = thread.schedule(task, delayMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public long monotonicMs() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
  }
}
