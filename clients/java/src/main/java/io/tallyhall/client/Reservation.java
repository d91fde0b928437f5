package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An open hold, inside {@link TallyhallClient#withReservation}. When the work ends, whatever was
 * recorded with {@link #use} is committed. If nothing was, work that succeeded commits the whole
 * hold, and work that failed releases it. Any thread may use it.
 */
public final class Reservation {
  private final TallyhallClient client;
  private final Request.Decide reserve;
  private final Map<String, Long> used = new HashMap<>();
  private volatile long expiresAtMs;
  private @Nullable CompletableFuture<Decision> settlement;

  private Reservation(TallyhallClient client, Request.Decide reserve, long expiresAtMs) {
    this.client = client;
    this.reserve = reserve;
    this.expiresAtMs = expiresAtMs;
  }

  /** A replayed reservation is {@code allowed} even when its hold is long gone. */
  static Reservation start(TallyhallClient client, Request.Decide reserve, Decision decision) {
    if (!(decision.answer() instanceof Answer.Allowed allowed) || allowed.hold() == null) {
      throw new RefusedException("nothing was reserved", decision);
    }
    if (allowed.hold().state() != HoldState.OPEN) {
      throw new RefusedException("the hold has already ended", decision);
    }
    return new Reservation(client, reserve, allowed.hold().expiresAtMs());
  }

  public String key() {
    return reserve.key();
  }

  public Instant expiresAt() {
    return Instant.ofEpochMilli(expiresAtMs);
  }

  /** Adds to what will be committed. Nothing is sent yet. */
  public synchronized void use(String meter, long amount) {
    if (settlement != null) {
      throw new IllegalStateException("the reservation is already settled");
    }
    if (!reserve.amounts().toMap().containsKey(meter)) {
      throw new InvalidRequestException(meter + " was not reserved");
    }
    Rules.checkAmount("amount", amount);
    long total = used.getOrDefault(meter, 0L) + amount;
    Rules.checkAmount("the total used", total);
    used.put(meter, total);
  }

  /** Keeps the hold for {@code ttl} from now. Throws {@link RefusedException} if it could not. */
  public void extend(Duration ttl) {
    client.await(() -> extendAsync(ttl));
  }

  public CompletableFuture<Void> extendAsync(Duration ttl) {
    return client
        .decideAsync(Request.Decide.extend(reserve.workspace(), key(), ttl.toMillis()))
        .thenAccept(
            decision -> {
              if (!(decision.answer() instanceof Answer.Extended extended)) {
                throw new RefusedException("the hold was not extended", decision);
              }
              expiresAtMs = extended.expiresAtMs();
            });
  }

  /** Commits before the work ends, for a caller that wants to see any shortfall. */
  public Decision commit() {
    return client.await(this::commitAsync);
  }

  public CompletableFuture<Decision> commitAsync() {
    return settle(true);
  }

  /** Settles once; later calls get the same outcome. */
  synchronized CompletableFuture<Decision> settle(boolean succeeded) {
    if (settlement == null) {
      boolean commits = succeeded || !used.isEmpty();
      Map<String, Long> amounts = reserve.amounts().toMap();
      if (!used.isEmpty()) {
        amounts.replaceAll((meter, held) -> used.getOrDefault(meter, 0L));
      }
      Request.Decide request =
          commits
              ? Request.Decide.commit(reserve.workspace(), key(), Amounts.of(amounts))
              : Request.Decide.release(reserve.workspace(), key());
      Status wanted = commits ? Status.COMMITTED : Status.RELEASED;
      settlement =
          client
              .decideAsync(request)
              .thenApply(
                  decision -> {
                    if (decision.status() != wanted) {
                      throw new RefusedException("the hold was not settled", decision);
                    }
                    return decision;
                  });
    }
    return settlement;
  }
}
