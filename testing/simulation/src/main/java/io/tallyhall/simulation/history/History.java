package io.tallyhall.simulation.history;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.audit.CompleteHistory;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.history.Finding;
import io.tallyhall.simulation.world.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Everything that was asked and answered in a run. Attempts are recorded where they reach a node,
 * so that answers which the network then lost are judged too; calls are what callers saw. Times are
 * true nanoseconds since 1970, and no two are equal.
 */
public final class History {
  /** How far the time that a range stamps may be from the true time. */
  private static final long STAMP_ERROR = 1_000 * AuditSettings.MILLI;

  /** An expiry is stamped by one clock and noticed by another. */
  static final AuditSettings SETTINGS = new AuditSettings(true, 2 * STAMP_ERROR, 1, 0, STAMP_ERROR);

  private final Map<String, List<Exchange>> attemptsByWorkspace = new TreeMap<>();
  private final Map<List<String>, List<Exchange>> callsByKey = new HashMap<>();
  private final LineItemCheck lineItems = new LineItemCheck();
  private final LoggedPeriods periods = new LoggedPeriods();
  private final Map<Exchange, Exchange> callsByAttempt = new LinkedHashMap<>();
  private final Map<Exchange, List<Exchange>> attemptsByCall = new HashMap<>();

  public LineItemCheck lineItems() {
    return lineItems;
  }

  public LoggedPeriods periods() {
    return periods;
  }

  /** All that has been recorded so far. */
  public List<WorkspaceHistory> workspaces() {
    sortAttempts();
    return attemptsByWorkspace.entrySet().stream()
        .map(
            each ->
                new WorkspaceHistory(
                    each.getKey(),
                    each.getValue(),
                    SETTINGS,
                    lineItems.itemisesFrom(each.getKey())))
        .toList();
  }

  /** An attempt that was made for {@code call}. */
  public void addAttempt(Exchange attempt, Exchange call) {
    addAttempt(attempt);
    callsByAttempt.put(attempt, call);
    attemptsByCall.computeIfAbsent(call, _ -> new ArrayList<>()).add(attempt);
  }

  /** The attempts of all calls with that request. */
  public List<Exchange> attemptsOf(Request request) {
    return attemptsByCall.entrySet().stream()
        .filter(call -> call.getKey().request().equals(request))
        .flatMap(call -> call.getValue().stream())
        .toList();
  }

  /**
   * For a call that has just ended. If none of its own attempts got its answer, it joined another
   * call's, and must keep every promise as an attempt does.
   */
  public boolean addIfJoined(Exchange call) {
    Answer answer = requireNonNull(call.answer());
    boolean joined =
        !(answer instanceof Answer.Retry)
            && attemptsByCall.getOrDefault(call, List.of()).stream()
                .noneMatch(attempt -> answer.equals(attempt.answer()));
    if (joined) {
      addAttempt(call);
    }
    return joined;
  }

  void addAttempt(Exchange attempt) {
    if (attempt.request() instanceof Request.OnWorkspace request) {
      attemptsByWorkspace.computeIfAbsent(request.workspace(), _ -> new ArrayList<>()).add(attempt);
    }
  }

  public void addCall(Exchange call) {
    if (call.request() instanceof Request.Decide decide && decide.op() != Op.CHECK) {
      callsByKey
          .computeIfAbsent(List.of(decide.workspace(), decide.key()), _ -> new ArrayList<>())
          .add(call);
    }
  }

  /**
   * Throws a {@link Violation} for the first broken promise. Every attempt must have ended, and
   * every key and change must have been followed to its outcome.
   */
  public void check() {
    callsByAttempt.forEach((attempt, call) -> CallCheck.check(call, attempt));
    sortAttempts();
    CompleteHistory audit = new CompleteHistory(SETTINGS, periods::calendar);
    attemptsByWorkspace.forEach(
        (workspace, attempts) ->
            audit
                .add(workspace, attempts)
                .forEach(
                    (key, outcome) ->
                        CallCheck.check(
                            outcome, callsByKey.getOrDefault(List.of(workspace, key), List.of()))));
    List<Finding> found = audit.finish().examples;
    if (!found.isEmpty()) {
      Finding first = found.getFirst();
      throw new Violation(first.promise().name(), first.workspace() + ": " + first.detail());
    }
    AcknowledgedWork.checkWindows(this);
    workspaces()
        .forEach(
            each -> lineItems.check(each, requireNonNull(attemptsByWorkspace.get(each.name()))));
  }

  private void sortAttempts() {
    attemptsByWorkspace
        .values()
        .forEach(all -> all.sort(Comparator.comparingLong(Exchange::start)));
  }
}
