package io.tallyhall.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds how long a denied caller should wait, for one I/O thread. A denial's record names one limit
 * at one past moment, so this reads the workspace as it is now: see journal/retry-after.md.
 */
final class DenialWaits {
  /** Further denials of a workspace in the same second share the last reading. */
  static final int READINGS_PER_SECOND = 8;

  /** For each read. A denial is final, and must not wait long for a range that is down. */
  static final long PATIENCE_MS = 400;

  /** When the workspace cannot be read: one try in vain is better than weeks kept away. */
  static final long UNKNOWN_WAIT_MS = 5_000;

  private static final int MOST_HOLDS = 1_000;

  /** How one call reaches the cluster. Its reads need no scope, since it learns only a time. */
  record Reader(BiConsumer<Request, Consumer<Answer>> ask, ForwardedCalls.Timer timer) {
    CompletableFuture<@Nullable Answer> read(Request request) {
      CompletableFuture<@Nullable Answer> answer = new CompletableFuture<>();
      timer.after(PATIENCE_MS, () -> answer.complete(null));
      ask.accept(request, answer::complete);
      return answer;
    }
  }

  private static final class Reading {
    final CompletableFuture<@Nullable Answer> usage;
    @Nullable CompletableFuture<List<Answer.OpenHold>> holds;

    Reading(CompletableFuture<@Nullable Answer> usage) {
      this.usage = usage;
    }

    boolean isDone() {
      return usage.isDone() && (holds == null || holds.isDone());
    }
  }

  /** A workspace's last two readings, and how many it has had in the second of the latest. */
  private record Readings(Reading latest, Reading before, int count) {}

  private final LongSupplier nanos;
  private Map<String, Readings> thisSecond = new HashMap<>();
  private Map<String, Readings> lastSecond = Map.of();
  private long second;

  DenialWaits(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** In milliseconds; empty if no wait helps. */
  CompletableFuture<OptionalLong> find(
      Request.Decide request, Answer.Denied denied, Reader reader) {
    if (!denied.replayed()) {
      return from(denied.decidedAtMs(), request, reader);
    }
    // A check tells the cluster's time, which this machine's clock may not.
    return reader
        .read(Request.Decide.check(request.workspace(), request.amounts()))
        .thenCompose(
            checked ->
                checked instanceof Answer.Denied still
                    ? from(still.decidedAtMs(), request, reader)
                    : completedFuture(withoutFigures(checked)));
  }

  private CompletableFuture<OptionalLong> from(long nowMs, Request.Decide request, Reader reader) {
    Reading reading = reading(request.workspace(), reader);
    return reading.usage.thenCompose(
        answer -> {
          if (!(answer instanceof Answer.Usage usage)) {
            return completedFuture(withoutFigures(answer));
          }
          RoomForecast forecast = new RoomForecast(usage.limits(), request.amounts());
          if (!forecast.needsHolds()) {
            return completedFuture(until(forecast.fitsAtMs(List.of(), nowMs), nowMs));
          }
          if (reading.holds == null) {
            reading.holds = holds(request.workspace(), reader);
          }
          return reading.holds.thenApply(holds -> until(forecast.fitsAtMs(holds, nowMs), nowMs));
        });
  }

  private Reading reading(String workspace, Reader reader) {
    long now = TimeUnit.NANOSECONDS.toSeconds(nanos.getAsLong());
    if (now != second) {
      lastSecond = now == second + 1 ? thisSecond : Map.of();
      thisSecond = new HashMap<>();
      second = now;
    }
    Readings current = thisSecond.get(workspace);
    Readings known = current != null ? current : lastSecond.get(workspace);
    int count = current == null ? 0 : current.count;
    if (known != null && !known.latest.isDone()) {
      // Denials that come this fast do not queue behind the read.
      return known.before;
    } else if (known != null && count >= READINGS_PER_SECOND) {
      return known.latest;
    }
    Reading next = new Reading(reader.read(new Request.ReadUsage(workspace, null)));
    thisSecond.put(workspace, new Readings(next, known == null ? next : known.latest, count + 1));
    return next;
  }

  /** As many as can be read in time, range by range. */
  private static CompletableFuture<List<Answer.OpenHold>> holds(String workspace, Reader reader) {
    List<Answer.OpenHold> found = new ArrayList<>();
    CompletableFuture<List<Answer.OpenHold>> done = new CompletableFuture<>();
    reader.timer.after(PATIENCE_MS, () -> done.complete(found));
    readHolds(
        new Request.ListHolds(workspace, Position.home(workspace), MOST_HOLDS),
        reader,
        found,
        done);
    return done;
  }

  private static void readHolds(
      Request.ListHolds request,
      Reader reader,
      List<Answer.OpenHold> found,
      CompletableFuture<List<Answer.OpenHold>> done) {
    reader.ask.accept(
        request,
        answer -> {
          if (answer instanceof Answer.Holds page && !done.isDone()) {
            found.addAll(page.holds());
            int more = MOST_HOLDS - found.size();
            if (page.next() != null && more > 0) {
              readHolds(
                  new Request.ListHolds(request.workspace(), page.next(), more),
                  reader,
                  found,
                  done);
              return;
            }
          }
          done.complete(found);
        });
  }

  private static OptionalLong until(long atMs, long nowMs) {
    return atMs == Answer.NEVER ? OptionalLong.empty() : OptionalLong.of(atMs - nowMs);
  }

  private static OptionalLong withoutFigures(@Nullable Answer answer) {
    return switch (answer == null ? Status.UNKNOWN : answer.status()) {
      case ALLOWED -> OptionalLong.of(0);
      case NO_LIMIT, NOT_FOUND -> OptionalLong.empty();
      default -> OptionalLong.of(UNKNOWN_WAIT_MS);
    };
  }
}
