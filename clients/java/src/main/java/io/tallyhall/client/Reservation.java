package io.tallyhall.client;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An open hold, inside {@link TallyhallClient#withReservation}. It extends itself, and reports what
 * {@link #use} adds up each second and at the end. Without {@code use}, work that succeeds costs
 * the whole hold, and work that fails releases it. Any thread may use it.
 */
public final class Reservation {
  private final TallyhallClient client;
  final HoldKeeper keeper;
  private final Decision reserved;

  /** The work, and each stream that it has returned. */
  private final AtomicInteger parts = new AtomicInteger(1);

  @SuppressWarnings("FutureReturnValueIgnored") // An unused hold is released in the background.
  private Reservation(TallyhallClient client, HoldKeeper keeper, Decision reserved) {
    if ((!reserved.holdIsOpen() || !reserved.allowed()) && !keeper.isUnchecked()) {
      keeper.end(false);
      boolean ended = reserved.hold() != null || reserved.status() == Status.EXPIRED;
      throw new RefusedException(
          ended ? "the hold has already ended" : "nothing was reserved", reserved);
    }
    this.client = client;
    this.keeper = keeper;
    this.reserved = reserved;
  }

  /** The key under which work is recorded if the hold of {@code key} is released or missing. */
  public static String recordKey(String key) {
    return RecordKey.of(key);
  }

  public String key() {
    return reserved.key();
  }

  /** Whether the work runs without a decision. Its bill is then under {@link #recordKey}. */
  public boolean unchecked() {
    return keeper.isUnchecked();
  }

  /** Names the period of the last bill: when the hold was admitted, or later work was billed. */
  public Instant decidedAt() {
    return keeper.log.decidedAt();
  }

  /** After the work: lines of JSON to keep for {@code tallyhall restore --work}. */
  public List<String> logLines() {
    return keeper.biller.logLines();
  }

  public Instant expiresAt() {
    return Instant.ofEpochMilli(keeper.log.expiresAtMs);
  }

  /** After the work: the answer to the last bill, with any shortfall, or to the release. */
  public @Nullable Decision settlement() {
    return keeper.biller.settlement;
  }

  /** If it was asked for: as read after the reserve, and then after the settlement. */
  public Answer.@Nullable Usage usage() {
    return requireNonNullElse(settlement(), reserved).usage();
  }

  /**
   * Completes when the work must stop. That happens when it can get no more room. In the {@code
   * Async} forms it also happens to work that counts and has not called {@link #use} for 15
   * minutes, or its time to live if that is longer.
   */
  public CompletionStage<Void> stopped() {
    return keeper.stopped.minimalCompletionStage();
  }

  /**
   * Adds to the work so far. It does not wait, unless the JVM is exiting.
   *
   * @throws RefusedException after adding, if the work has been {@link #stopped}
   */
  public void use(String meter, long amount) {
    keeper.use(meter, amount);
  }

  /** The exact totals so far, with any money. */
  public Amounts totals() {
    return keeper.tally.exact();
  }

  /** What would be billed if the work ended now. */
  public Amounts estimated() {
    return keeper.tally.estimated();
  }

  /**
   * Totals that are billed at the end, unless {@link #set} replaces them. It throws as {@link #use}
   * does.
   */
  public void estimate(Amounts totals) {
    keeper.estimate(totals);
  }

  /** Exact totals of work that is done. They replace estimates, and lower no exact total. */
  public void set(Amounts totals) {
    keeper.set(totals);
  }

  /**
   * The same chunks. The scope outlasts its work until they end or fail, or the stream is closed.
   */
  public <T> Stream<T> until(Stream<T> stream) {
    keeper.tally.checkNotEnded();
    KeptOpen<T> kept = new KeptOpen<>(stream, keeper::awaitRoom, this::endStream);
    parts.incrementAndGet();
    return kept.stream();
  }

  private void endStream(boolean succeeded) {
    if (parts.decrementAndGet() == 0) {
      CompletableFuture<?> settled = keeper.end(succeeded);
      if (!client.thread.isCurrent()) {
        settled.join();
      }
    }
  }

  private CompletableFuture<?> endWork() {
    if (parts.decrementAndGet() == 0) {
      return settle(true);
    }
    keeper.mayAbandon();
    return CompletableFuture.completedFuture(null);
  }

  /** Keeps the hold for at least {@code ttl} from now, or throws {@link RefusedException}. */
  public void extend(Duration ttl) {
    client.await(() -> extendAsync(ttl));
  }

  public CompletableFuture<Void> extendAsync(Duration ttl) {
    if (unchecked()) {
      keeper.stillWorking(ttl.toMillis());
      return CompletableFuture.completedFuture(null);
    }
    Decide extend = Decide.extend(keeper.reserve.workspace(), key(), ttl.toMillis());
    return client
        .decideAsync(extend)
        .thenAccept(
            decision -> {
              if (!decision.holdIsOpen()) {
                throw new RefusedException("the hold was not extended", decision);
              }
              keeper.log.answered(extend, decision);
              keeper.stillWorking(ttl.toMillis());
            });
  }

  /** Commits before the work ends, for a caller that wants to see any shortfall. */
  public Decision commit() {
    return client.await(this::commitAsync);
  }

  public CompletableFuture<Decision> commitAsync() {
    return settle(true);
  }

  Reservation countingFromZero() {
    set(Amounts.NONE);
    return this;
  }

  static <T, E extends Exception> T run(
      TallyhallClient client, HoldKeeper keeper, TallyhallClient.Work<T, E> work) throws E {
    keeper.neverAbandon();
    Reservation hold = new Reservation(client, keeper, keeper.reserved.join());
    T result;
    try {
      result = work.run(hold);
    } catch (Throwable failure) {
      try {
        client.await(() -> hold.settle(false));
      } catch (RuntimeException unsettled) {
        failure.addSuppressed(unsettled);
      }
      throw failure;
    }
    client.await(hold::endWork);
    return result;
  }

  /** The caller may cancel the result or time it out, so nothing that must run depends on it. */
  @SuppressWarnings("FutureReturnValueIgnored")
  static <T> CompletableFuture<T> runAsync(
      TallyhallClient client, HoldKeeper keeper, Function<Reservation, CompletionStage<T>> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    AtomicBoolean hasReturned = new AtomicBoolean();
    result.whenComplete(
        (value, failure) -> {
          if (!hasReturned.get()) {
            keeper.outlastCaller();
          }
        });
    keeper
        .reserved
        .thenApply(
            decision -> {
              if (result.isDone()) {
                keeper.end(false);
                throw new CancellationException();
              }
              return new Reservation(client, keeper, decision);
            })
        .thenCompose(hold -> hold.settleAfter(work))
        .whenComplete((value, e) -> hasReturned.set(e == null))
        .handle((value, e) -> e == null ? result.complete(value) : result.completeExceptionally(e));
    return result;
  }

  private <T> CompletableFuture<T> settleAfter(Function<Reservation, CompletionStage<T>> work) {
    CompletableFuture<T> ran = CompletableFuture.completedFuture(this).thenCompose(work);
    return ran.handle((value, failure) -> failure == null)
        .thenCompose(ok -> (ok ? endWork() : keeper.end(false)).thenCompose(settled -> ran));
  }

  private CompletableFuture<Decision> settle(boolean succeeded) {
    return keeper
        .end(succeeded)
        .thenApply(
            nothing -> {
              Decision last = requireNonNullElse(settlement(), reserved);
              if (!last.isSettled() && !keeper.isSpooled()) {
                throw new RefusedException("the hold was not settled", last);
              }
              return last;
            });
  }
}
