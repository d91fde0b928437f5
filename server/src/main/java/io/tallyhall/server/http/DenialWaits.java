package io.tallyhall.server.http;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.RoomAhead;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds how long a denied caller should wait, for one I/O thread. A denial's record names one limit
 * at one past moment, so this reads the workspace as it is now: see journal/retry-after.md.
 */
public final class DenialWaits {
  /**
   * A workspace with more denials than this in a second is in a storm, whose denials do not wait.
   */
  static final int CALM_DENIALS = 8;

  /** How often a storm's figures are read again. */
  static final long REFRESH_MS = 500;

  /** The same for its holds, which take a call to every range. Old ones only advise too early. */
  static final long HOLDS_REFRESH_MS = 5_000;

  /** For each read. A denial is final, and must not wait long for a range that is down. */
  static final long PATIENCE_MS = 400;

  /** A check, a read of usage in each of its two forms, and the holds. */
  private static final long LONGEST_SEARCH_MS = 4 * PATIENCE_MS;

  /** When the workspace cannot be read: one try in vain is better than weeks kept away. */
  static final long UNKNOWN_WAIT_MS = 5_000;

  private static final int MOST_HOLDS = 1_000;

  public interface Timer {
    void after(long delayMs, Runnable task);
  }

  /** How one call reaches the cluster. Its reads need no scope, since it learns only a time. */
  public record Reader(BiConsumer<Request, Consumer<Answer>> ask, Timer timer) {
    CompletableFuture<@Nullable Answer> read(Request request) {
      CompletableFuture<@Nullable Answer> answer = new CompletableFuture<>();
      timer.after(PATIENCE_MS, () -> answer.complete(null));
      ask.accept(request, answer::complete);
      return answer;
    }

    /** A node of release 0.8.0 does not tell their reports. */
    void listHolds(String workspace, Position from, int most, Consumer<Answer> done) {
      ask.accept(
          new Request.ListHolds(workspace, from, most, true, true),
          answer -> {
            if (answer.status() == Status.INVALID) {
              ask.accept(new Request.ListHolds(workspace, from, most, true), done);
            } else {
              done.accept(answer);
            }
          });
    }

    /** A node of release 0.6.0 knows only the present usage. */
    CompletableFuture<@Nullable Answer> readOutlook(String workspace) {
      return read(Request.ReadUsage.lookingAhead(workspace))
          .<@Nullable Answer>thenCompose(
              answer ->
                  answer != null && answer.status() == Status.INVALID
                      ? read(new Request.ReadUsage(workspace, null))
                      : CompletableFuture.<@Nullable Answer>completedFuture(answer));
    }
  }

  /** Each is null if it was not read in time. */
  private record Reading(@Nullable Answer usage, @Nullable List<Answer.OpenHold> holds) {
    static final Reading NONE = new Reading(null, null);

    boolean foresees() {
      return usage instanceof Answer.Outlook;
    }

    Answer.@Nullable Outlook outlook() {
      return switch (usage) {
        case Answer.Outlook outlook -> outlook;
        case Answer.Usage present -> new Answer.Outlook(present.limits(), List.of());
        case null, default -> null;
      };
    }
  }

  /** A workspace, subject or member that was denied in this second or the last. */
  private static final class Denials {
    int count;
    boolean storm;
    long clusterAheadMs;
    long readAtMs;
    long holdsReadAtMs;
    @Nullable CompletableFuture<Reading> reading;
    @Nullable CompletableFuture<@Nullable List<Answer.OpenHold>> holds;
  }

  private final LongSupplier nanos;
  private Map<String, Denials> thisSecond = new HashMap<>();
  private Map<String, Denials> lastSecond = Map.of();
  private long second;

  public DenialWaits(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /**
   * Passes the denial on with its wait, in whole seconds as {@code Retry-After} has it. The
   * decision matters more than the advice, so that takes at most {@code withinMs}.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void add(
      Request.Decide request,
      Answer.Denied denied,
      Reader reader,
      long withinMs,
      Consumer<Answer> done) {
    CompletableFuture<OptionalLong> wait = find(request, denied, reader);
    if (!wait.isDone() && withinMs < LONGEST_SEARCH_MS) {
      reader.timer.after(withinMs, () -> wait.complete(OptionalLong.of(UNKNOWN_WAIT_MS)));
    }
    wait.exceptionally(_ -> OptionalLong.of(UNKNOWN_WAIT_MS))
        .thenApply(ms -> ms.isEmpty() ? denied : denied.withWait(wholeSeconds(ms.getAsLong())))
        .thenAccept(done);
  }

  private static long wholeSeconds(long ms) {
    return TimeUnit.SECONDS.toMillis(Responses.retrySeconds(ms));
  }

  /** In milliseconds; empty if no wait helps. */
  CompletableFuture<OptionalLong> find(
      Request.Decide request, Answer.Denied denied, Reader reader) {
    Denials ofWorkspace = count(request.workspace());
    Denials ofParty =
        request.party().isNone() ? null : count(request.workspace() + "\n" + request.party());
    boolean partyDenied = denied.subject() != null || denied.member() != null;
    LongFunction<CompletableFuture<OptionalLong>> from =
        nowMs -> {
          ofWorkspace.clusterAheadMs = nowMs - localMs();
          return fresh(ofWorkspace, () -> readWorkspace(request, ofWorkspace, reader))
              .thenCombine(
                  ofParty == null
                      ? completedFuture(Reading.NONE)
                      : fresh(ofParty, () -> readParty(request, ofParty.storm, reader)),
                  (whole, own) ->
                      denied.suspended() && !denied.replayed() && !whole.foresees()
                          ? OptionalLong.empty()
                          : waitFor(
                              request,
                              partyDenied ? own : whole,
                              partyDenied ? whole : own,
                              nowMs));
        };
    if (!denied.replayed()) {
      return from.apply(denied.decidedAtMs());
    } else if (ofWorkspace.storm && ofWorkspace.reading != null) {
      return from.apply(localMs() + ofWorkspace.clusterAheadMs);
    }
    // A check tells the cluster's time, which this machine's clock may not.
    return reader
        .read(Request.Decide.check(request.workspace(), request.amounts()).by(request.party()))
        .thenCompose(
            checked ->
                checked instanceof Answer.Denied still
                    ? from.apply(still.decidedAtMs())
                    : completedFuture(withoutFigures(checked)));
  }

  private Denials count(String workspace) {
    long now = Math.floorDiv(localMs(), 1_000);
    if (now != second) {
      lastSecond = now == second + 1 ? thisSecond : Map.of();
      thisSecond = new HashMap<>();
      second = now;
    }
    Denials denials = thisSecond.get(workspace);
    if (denials == null) {
      Denials earlier = lastSecond.get(workspace);
      denials = earlier != null && earlier.count > CALM_DENIALS ? earlier : new Denials();
      denials.count = 0;
      thisSecond.put(workspace, denials);
    }
    denials.storm |= ++denials.count > CALM_DENIALS;
    return denials;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private CompletableFuture<Reading> fresh(
      Denials denials, Supplier<CompletableFuture<Reading>> read) {
    if (!denials.storm || denials.reading == null) {
      denials.readAtMs = localMs();
      denials.reading = read.get();
    } else if (localMs() - denials.readAtMs >= REFRESH_MS) {
      denials.readAtMs = localMs();
      CompletableFuture<Reading> next = read.get();
      next.thenRun(() -> denials.reading = next);
    }
    return denials.reading;
  }

  /** Its own range can tell, so this costs no census. */
  private static CompletableFuture<Reading> readParty(
      Request.Decide request, boolean shared, Reader reader) {
    CompletableFuture<Reading> reading = new CompletableFuture<>();
    reader.timer.after(PATIENCE_MS, () -> reading.complete(Reading.NONE));
    PartyUsage.add(
        new Answer.Usage(List.of()),
        request.party().usageReads(request.workspace()),
        reader.ask,
        usage -> reading.complete(new Reading(usage, List.of())));
    return reading.thenCompose(
        read ->
            mayNeedHolds(request, read, shared)
                ? reader
                    .read(Request.ListHolds.of(request.workspace(), request.party(), MOST_HOLDS))
                    .thenApply(
                        answer ->
                            new Reading(
                                read.usage,
                                answer instanceof Answer.Holds page
                                    ? byExpiry(page.holds())
                                    : null))
                : completedFuture(read));
  }

  private CompletableFuture<Reading> readWorkspace(
      Request.Decide request, Denials denials, Reader reader) {
    boolean shared = denials.storm;
    return reader
        .readOutlook(request.workspace())
        .thenCompose(
            answer -> {
              Reading reading = new Reading(answer, List.of());
              return mayNeedHolds(request, reading, shared)
                  ? holdsFor(denials, request.workspace(), reader)
                      .thenApply(holds -> new Reading(answer, holds))
                  : completedFuture(reading);
            });
  }

  /** A storm's reading is shared, so it has the holds whatever this request needs. */
  private static boolean mayNeedHolds(Request.Decide request, Reading reading, boolean shared) {
    Answer.Outlook outlook = reading.outlook();
    return outlook != null
        && (shared
            ? !outlook.narrowed().isEmpty()
                || outlook.limits().stream().anyMatch(limit -> limit.held() > 0)
            : needsHolds(request, outlook, outlook.limits()));
  }

  private static List<Answer.OpenHold> byExpiry(List<Answer.OpenHold> holds) {
    return holds.stream().sorted(Comparator.comparingLong(Answer.OpenHold::expiresAtMs)).toList();
  }

  private static boolean needsHolds(
      Request.Decide request, Answer.Outlook outlook, List<LimitUsage> rows) {
    return new RoomForecast(rows, List.of(), outlook.narrowed(), request.amounts()).needsHolds();
  }

  private CompletableFuture<@Nullable List<Answer.OpenHold>> holdsFor(
      Denials denials, String workspace, Reader reader) {
    if (!denials.storm
        || denials.holds == null
        || localMs() - denials.holdsReadAtMs >= HOLDS_REFRESH_MS) {
      denials.holdsReadAtMs = localMs();
      denials.holds = holds(workspace, reader);
    }
    return denials.holds;
  }

  /**
   * A level that did not deny is left out if it cannot be read, which can only advise too early.
   */
  private static OptionalLong waitFor(
      Request.Decide request, Reading denying, Reading other, long nowMs) {
    if (denying.outlook() == null) {
      return withoutFigures(denying.usage);
    }
    List<LimitUsage> rows = new ArrayList<>();
    List<RoomAhead> ahead = new ArrayList<>();
    Map<String, List<Answer.OpenHold>> holds = new HashMap<>();
    List<String> narrowed = new ArrayList<>();
    long leastWaitMs = 0;
    long fromMs = nowMs;
    long untilMs = Answer.NEVER;
    for (Reading reading : List.of(denying, other)) {
      Answer.Outlook outlook = reading.outlook();
      if (outlook != null) {
        for (LimitUsage row : outlook.limits()) {
          if (reading.holds == null && needsHolds(request, outlook, List.of(row))) {
            leastWaitMs = UNKNOWN_WAIT_MS;
          } else {
            rows.add(row);
            holds.put(row.name(), requireNonNullElse(reading.holds, List.of()));
          }
        }
        ahead.addAll(outlook.ahead());
        narrowed.addAll(outlook.narrowed());
        fromMs = Math.max(fromMs, outlook.openFromMs());
        untilMs = Math.min(untilMs, outlook.openUntilMs());
      }
    }
    long atMs =
        fromMs == Answer.NEVER
            ? fromMs
            : new RoomForecast(rows, ahead, narrowed, request.amounts()).fitsAtMs(holds, fromMs);
    return atMs >= untilMs
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(leastWaitMs, atMs - nowMs));
  }

  private long localMs() {
    return TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong());
  }

  /** Null if a range does not answer in time, since its holds may be the first to expire. */
  private static CompletableFuture<@Nullable List<Answer.OpenHold>> holds(
      String workspace, Reader reader) {
    List<Answer.OpenHold> found = new ArrayList<>();
    CompletableFuture<@Nullable List<Answer.OpenHold>> done = new CompletableFuture<>();
    reader.timer.after(PATIENCE_MS, () -> done.complete(null));
    readHolds(reader, workspace, Position.home(workspace), found, done);
    return done;
  }

  private static void readHolds(
      Reader reader,
      String workspace,
      Position from,
      List<Answer.OpenHold> found,
      CompletableFuture<@Nullable List<Answer.OpenHold>> done) {
    reader.listHolds(
        workspace,
        from,
        MOST_HOLDS - found.size(),
        answer -> {
          if (!(answer instanceof Answer.Holds page) || done.isDone()) {
            done.complete(null);
            return;
          }
          found.addAll(page.holds());
          if (page.next() != null && found.size() < MOST_HOLDS) {
            readHolds(reader, workspace, page.next(), found, done);
          } else {
            done.complete(byExpiry(found));
          }
        });
  }

  private static OptionalLong withoutFigures(@Nullable Answer answer) {
    return switch (answer == null ? Status.UNKNOWN : answer.status()) {
      case ALLOWED -> OptionalLong.of(0);
      case NO_LIMIT, NOT_FOUND -> OptionalLong.empty();
      default -> OptionalLong.of(UNKNOWN_WAIT_MS);
    };
  }
}
