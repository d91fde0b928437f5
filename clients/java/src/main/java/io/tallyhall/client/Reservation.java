package io.tallyhall.client;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An open hold, inside {@link TallyhallClient#withReservation}. It extends itself. When the work
 * ends, what {@link #use} added up is committed. Without {@code use}, work that succeeded commits
 * the whole hold, and work that failed releases it. Work that has counted and then falls silent for
 * a minute, or its time to live if longer, is settled as abandoned. If it goes on after all, the
 * rest is recorded. Any thread may use it.
 */
public final class Reservation {
  static final String RECORD_PREFIX = RecordKey.PREFIX;

  private final TallyhallClient client;
  private final HoldKeeper keeper;
  private final BooleanSupplier isOver;

  /**
   * @param isOver whether the caller has its result, which a cancel gives it before the work ends
   */
  private Reservation(TallyhallClient client, HoldKeeper keeper, BooleanSupplier isOver) {
    this.isOver = isOver;
    this.client = client;
    this.keeper = keeper;
  }

  /** The key under which work is recorded once the hold of {@code key} has ended. */
  public static String recordKey(String key) {
    return RecordKey.of(key);
  }

  public String key() {
    return keeper.reserve.key();
  }

  /** Names the period of the last bill: when the hold was admitted, or the work recorded. */
  public Instant decidedAt() {
    return keeper.log.decidedAt();
  }

  /** After the work: a line of JSON for each call, to keep for {@code tallyhall restore --work}. */
  public List<String> logLines() {
    return keeper.logLines(isOver.getAsBoolean());
  }

  public Instant expiresAt() {
    return Instant.ofEpochMilli(keeper.extender.expiresAtMs());
  }

  /** After the work: the commit or record, with any shortfall, or the release. */
  public @Nullable Decision settlement() {
    return keeper.settlement;
  }

  /** If it was asked for: as read after the reserve, and then after the settlement. */
  public Answer.@Nullable Usage usage() {
    return keeper.usage;
  }

  /**
   * Adds to what will be committed. Nothing is sent yet, unless the JVM is exiting: then this waits
   * for the bill.
   */
  public void use(String meter, long amount) {
    keeper.use(meter, amount);
  }

  /** Keeps the hold for at least {@code ttl} from now, or throws {@link RefusedException}. */
  public void extend(Duration ttl) {
    client.await(() -> extendAsync(ttl));
  }

  public CompletableFuture<Void> extendAsync(Duration ttl) {
    return client
        .decideAsync(Request.Decide.extend(keeper.reserve.workspace(), key(), ttl.toMillis()))
        .thenAccept(
            decision -> {
              if (decision.status() != Status.EXTENDED) {
                throw new RefusedException("the hold was not extended", decision);
              }
              keeper.extender.noteExpiry(decision);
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
    keeper.reserve.amounts().toMap().keySet().forEach(meter -> use(meter, 0));
    return this;
  }

  static <T, E extends Exception> T run(
      TallyhallClient client, HoldKeeper keeper, TallyhallClient.Work<T, E> work) throws E {
    Reservation reservation = client.await(() -> open(client, keeper, () -> false));
    T result;
    try {
      result = work.run(reservation);
    } catch (Throwable failure) {
      try {
        client.await(() -> reservation.settle(false));
      } catch (RuntimeException unsettled) {
        failure.addSuppressed(unsettled);
      }
      throw failure;
    }
    reservation.commit();
    return result;
  }

  /** The caller may cancel the result or time it out, so nothing that must run depends on it. */
  static <T> CompletableFuture<T> runAsync(
      TallyhallClient client, HoldKeeper keeper, Function<Reservation, CompletionStage<T>> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    var unused = result.whenComplete((value, failure) -> keeper.settleNow());
    var unusedToo =
        open(client, keeper, result::isDone)
            .thenCompose(
                reservation ->
                    reservation.settleAfter(
                        result.isDone()
                            ? reservation.<T>cancelledWork()
                            : CompletableFuture.completedFuture(reservation).thenCompose(work)))
            .whenComplete(
                (value, failure) -> {
                  if (failure == null) {
                    result.complete(value);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
    return result;
  }

  private static CompletableFuture<Reservation> open(
      TallyhallClient client, HoldKeeper keeper, BooleanSupplier isOver) {
    return keeper.reserved.thenApply(
        decision -> {
          if (!HoldKeeper.isOpen(decision)) {
            var unused = keeper.end(false);
            throw new RefusedException(
                decision.allowed() ? "the hold has already ended" : "nothing was reserved",
                decision);
          }
          return new Reservation(client, keeper, isOver);
        });
  }

  private <T> CompletableFuture<T> cancelledWork() {
    keeper.cancelledBeforeTheWork();
    return CompletableFuture.failedFuture(new CancellationException());
  }

  private <T> CompletableFuture<T> settleAfter(CompletableFuture<T> work) {
    return work.handle((value, failure) -> failure == null)
        .thenCompose(
            succeeded -> succeeded ? settle(true) : settle(false).exceptionally(unsettled -> null))
        .thenCompose(settled -> work);
  }

  private CompletableFuture<Decision> settle(boolean succeeded) {
    return keeper
        .end(succeeded)
        .thenApply(
            nothing -> {
              Decision settlement = requireNonNull(keeper.settlement);
              if (!HoldKeeper.isBilled(settlement)) {
                throw new RefusedException("the hold was not settled", settlement);
              }
              return settlement;
            });
  }
}
