package io.tallyhall.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.node.admission.HttpIntake;
import io.tallyhall.routing.Resender;
import io.tallyhall.server.gateway.Backlog;
import io.tallyhall.server.gateway.ClusterLink;
import io.tallyhall.server.gateway.Gate;
import io.tallyhall.server.gateway.GateCall;
import io.tallyhall.server.gateway.RateLimitHeaders;
import io.tallyhall.server.metrics.Metrics;
import io.tallyhall.server.security.Access;
import io.tallyhall.server.security.Tokens;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Gives each I/O thread a {@link Gate}, and answers its calls as a proxy's users see them. */
public final class Gateways {
  private static final CompletableFuture<OptionalLong> NO_WAIT =
      CompletableFuture.completedFuture(OptionalLong.empty());

  private static final long DISK_EVERY_MS = 50;

  private record OfThread(
      ClusterLink link,
      Gate gate,
      RateLimitHeaders headers,
      DenialWaits waits,
      DenialWaits.Reader reader) {}

  private final Map<EventLoop, OfThread> threads = new ConcurrentHashMap<>();
  private final Backlog backlog;
  private final Tokens tokens;
  private final LongAdder deciding = new LongAdder();
  private volatile boolean hasServed;

  public Gateways(Tokens tokens, Metrics metrics, Path dataFolder) throws IOException {
    this.tokens = tokens;
    backlog =
        new Backlog(
            Runtime.getRuntime().maxMemory(), dataFolder, dataFolder.toFile()::getUsableSpace);
    metrics.gauge(
        "gateway_follow_ups", "Calls that this node is finishing for a proxy", backlog::calls);
    metrics.gauge("gateway_stored_bytes", "Follow-ups that wait on disk", backlog::storedBytes);
    metrics.counter(
        "tallyhall_gateway_refunds_total",
        "Charges given back because the proxy never heard of them",
        backlog.refunded::sum);
    metrics.counter(
        "tallyhall_gateway_abandoned_total",
        "Follow-ups that were refused or found no room",
        backlog.abandoned::sum);
  }

  public void addThread(EventLoop thread, Forwarder forwarder) {
    ClusterLink link = new Link(thread, forwarder);
    threads.put(
        thread,
        new OfThread(
            link,
            new Gate(link, backlog),
            new RateLimitHeaders(link),
            new DenialWaits(System::nanoTime),
            new DenialWaits.Reader(link::send, link::after)));
  }

  /** Call it once every thread has been added. */
  public void start() {
    ClusterLink link = threads.values().iterator().next().link;
    backlog.tryUnwritten(link);
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("follow-ups").daemon().factory())
            .scheduleWithFixedDelay(
                () -> {
                  backlog.flush();
                  backlog.turnRing(link);
                },
                0,
                DISK_EVERY_MS,
                TimeUnit.MILLISECONDS);
  }

  /** Completes once every unfinished call is on disk, for the node's next run. */
  public CompletableFuture<Void> stop() {
    return CompletableFuture.allOf(
            threads.entrySet().stream()
                .map(each -> CompletableFuture.runAsync(each.getValue().gate::stop, each.getKey()))
                .toArray(CompletableFuture<?>[]::new))
        .thenRunAsync(backlog::close, HttpCall.OFF_THREAD);
  }

  /** Whether a proxy has called since the node started. */
  public boolean hasServed() {
    return hasServed;
  }

  /** With those whose proxy has stopped waiting. */
  long callsUnderWay() {
    return deciding.sum() + backlog.calls();
  }

  /** Answers once, on that thread. {@code reader} may throw {@link InvalidRequestException}. */
  public void pass(
      EventLoop thread,
      Supplier<GateCall> reader,
      Tokens.@Nullable Shown token,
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
      done.accept(
          GateAnswer.refusing(
              access instanceof Access.None(Answer stranger) ? stranger : EchoedFields.refusal(e)));
      return;
    }
    Answer refusal = access.refuse(request);
    boolean withdraws = call.kind() == GateCall.Kind.WITHDRAWAL;
    // While tokens are in doubt, its secret shows that a withdrawal's sender made the charge.
    boolean isTakenInDoubt =
        withdraws
            && refusal instanceof Answer.Retry
            && token != null
            && tokens.lastKnownAccessOf(token) instanceof Access.Granted lastKnown
            && lastKnown.refuse(request) == null;
    if (refusal != null && !isTakenInDoubt) {
      done.accept(GateAnswer.refusing(refusal));
      return;
    }
    if (!hasServed) {
      hasServed = true;
    }
    if (withdraws) {
      own.gate.withdraw(request, told -> done.accept(GateAnswer.refusing(told)));
      return;
    }
    deciding.increment();
    own.gate.decide(
        call,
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
                      (rateLimit, waitMs) ->
                          own.gate.conclude(
                              request,
                              decision,
                              callerWaits,
                              told -> {
                                deciding.decrement();
                                done.accept(
                                    new GateAnswer(
                                        told,
                                        request.workspace(),
                                        request.key(),
                                        rateLimit,
                                        waitMs));
                              }))
                  .exceptionally(Gateways::logFailure);
        });
  }

  /** For a proxy that cannot make one. Call it on that thread. */
  public String newId(EventLoop thread) {
    return requireNonNull(threads.get(thread)).gate.newId();
  }

  /** See {@link Gate#takeBack}. Call it on that thread. */
  public void takeBack(EventLoop thread, GateAnswer allowed) {
    requireNonNull(threads.get(thread)).gate.takeBack(allowed.workspace(), allowed.key());
  }

  private static @Nullable Void logFailure(Throwable cause) {
    LoggerFactory.getLogger(Gateways.class).error("Failed to answer a gateway", cause);
    return null;
  }

  private static final class Forwarded extends HttpIntake.Call implements Resender.Listener {
    private final Forwarder forwarder;
    private final BooleanSupplier wanted;
    private final BiConsumer<Answer, Boolean> answered;

    Forwarded(
        Request request,
        Forwarder forwarder,
        BooleanSupplier wanted,
        BiConsumer<Answer, Boolean> answered) {
      super(request, HttpIntake.Arrival.PATIENT);
      this.forwarder = forwarder;
      this.wanted = wanted;
      this.answered = answered;
    }

    @Override
    public boolean isAwaited() {
      return wanted.getAsBoolean();
    }

    @Override
    protected void start(long waitedMs, int patienceMs) {
      if (waitedMs > 0 && !isAwaited()) {
        ended(Forwarder.FULL, false);
      } else {
        forwarder.send(request, waitedMs, patienceMs, this);
      }
    }

    @Override
    protected void refuse() {
      answered.accept(Forwarder.FULL, false);
    }

    @Override
    public void ended(Answer answer, boolean resent) {
      forwarder.intake().ended(this, answer);
      answered.accept(answer, resent);
    }

    @Override
    public boolean wantsResends() {
      return isAwaited();
    }
  }

  private record Link(EventLoop thread, Forwarder forwarder) implements ClusterLink {
    @Override
    public void send(Request request, BooleanSupplier wanted, Consumer<Answer> answered) {
      sendNotingDoubt(request, wanted, (answer, _) -> answered.accept(answer));
    }

    @Override
    public void sendNotingDoubt(
        Request request, BooleanSupplier wanted, BiConsumer<Answer, Boolean> answered) {
      forwarder.intake().offer(new Forwarded(request, forwarder, wanted, answered));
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
