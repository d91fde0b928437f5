package io.tallyhall.simulation.history;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Everything that was asked and answered in a run. Attempts are recorded where they reach a node,
 * so that answers which the network then lost are judged too; calls are what callers saw.
 *
 * <p>Before {@link #check}, every attempt must have ended, if only as {@code unknown}, and every
 * key and change must have been followed to its outcome.
 */
public final class History {
  private final Map<String, List<Exchange>> attemptsByWorkspace = new TreeMap<>();
  private final List<Exchange> calls = new ArrayList<>();
  private final LoggedPeriods periods = new LoggedPeriods();
  private final Map<Exchange, Exchange> callsByAttempt = new LinkedHashMap<>();

  public LoggedPeriods periods() {
    return periods;
  }

  /** An attempt that was made for {@code call}. */
  public void addAttempt(Exchange attempt, Exchange call) {
    addAttempt(attempt);
    callsByAttempt.put(attempt, call);
  }

  void addAttempt(Exchange attempt) {
    if (attempt.request() instanceof Request.OnWorkspace request) {
      attemptsByWorkspace.computeIfAbsent(request.workspace(), _ -> new ArrayList<>()).add(attempt);
    }
  }

  public void addCall(Exchange call) {
    calls.add(call);
  }

  /** Throws a {@link Violation} for the first broken promise. */
  public void check() {
    callsByAttempt.forEach((attempt, call) -> CallCheck.check(call, attempt));
    Map<String, List<Exchange>> callsByKey = group(calls, History::decisionKey);
    for (List<Exchange> attempts : attemptsByWorkspace.values()) {
      LimitStories limits = new LimitStories(group(attempts, History::changeKey).values(), periods);
      BudgetCheck budget = new BudgetCheck(limits);
      List<KeyStory> keys = new ArrayList<>();
      group(attempts, History::decisionKey)
          .forEach(
              (name, ofKey) -> {
                KeyStory key = new KeyStory(ofKey);
                KeyCheck.check(key);
                checkCalls(key, callsByKey.getOrDefault(name, List.of()));
                budget.enter(key);
                keys.add(key);
              });
      keys.forEach(budget::placeShortfall);
      budget.checkNoLimitWasExceeded();
      keys.forEach(budget::checkRefusals);
      ReadCheck reads = new ReadCheck(limits);
      for (Exchange attempt : attempts) {
        switch (attempt.request()) {
          case Request.Decide decide when decide.op() == Op.CHECK -> budget.checkVerdict(attempt);
          case Request.ReadUsage _, Request.ListLimits _ -> reads.check(attempt);
          case Request.ListHolds _ -> checkListedHolds(attempt, keys);
          default -> {}
        }
      }
    }
  }

  private static void checkListedHolds(Exchange listing, List<KeyStory> keys) {
    if (listing.answer() instanceof Answer.Holds page) {
      for (Answer.OpenHold hold : page.holds()) {
        listing.require(
            keys.stream()
                .filter(
                    key -> key.isHold() && requireNonNull(key.admission).key().equals(hold.key()))
                .anyMatch(key -> listing.start() < key.possiblyOpenUntil()),
            "P7",
            hold.key() + " was not an open hold");
      }
    }
  }

  /** A router passes on only what a node said, and never hides an attempt in doubt. */
  private static void checkCalls(KeyStory key, List<Exchange> calls) {
    boolean inDoubt = calls.isEmpty();
    for (Exchange call : calls) {
      Answer answer = call.answer();
      call.require(
          answer == null
              || answer instanceof Answer.Retry
              || key.attempts.stream().anyMatch(attempt -> answer.equals(attempt.answer())),
          "router",
          "no node gave this answer");
      inDoubt |=
          KeyStory.usesAKey(KeyStory.op(call))
              && call.start() < key.askedAt
              && !call.wasTurnedAway();
    }
    key.require(
        inDoubt || key.decision != Status.ALLOWED,
        "P6",
        "charged, though every caller was told moving or busy");
  }

  private static @Nullable String decisionKey(Request request) {
    return request instanceof Request.Decide decide && decide.op() != Op.CHECK
        ? decide.workspace() + "\n" + decide.key()
        : null;
  }

  private static @Nullable String changeKey(Request request) {
    return switch (request) {
      case Request.PutLimit put -> "change " + put.changeId();
      case Request.DeleteLimit delete -> "change " + delete.changeId();
      case Request.Grant grant -> "grant " + grant.name() + " " + grant.key();
      default -> null;
    };
  }

  private static Map<String, List<Exchange>> group(
      List<Exchange> exchanges, Function<Request, @Nullable String> keyOf) {
    Map<String, List<Exchange>> groups = new LinkedHashMap<>();
    for (Exchange exchange : exchanges) {
      String key = keyOf.apply(exchange.request());
      if (key != null) {
        groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(exchange);
      }
    }
    return groups;
  }
}
