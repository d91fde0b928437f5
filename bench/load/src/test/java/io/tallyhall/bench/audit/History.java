package io.tallyhall.bench.audit;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * An audit that takes plain requests and answers, for one thread and modest numbers of keys.
 *
 * <pre>{@code
 * History.Attempt attempt = history.sent(request, now); // every attempt, or every whole call
 * attempt.answered(answer, later); // at most once; never, if it was lost
 * // After healing: send history.questions() in the same way until there are none,
 * // then a ReadUsage for each workspace.
 * history.finish().violations();
 * }</pre>
 *
 * <p>Put a limit before charging its meter, and keep its {@link LimitSpec}. A limit cannot be
 * deleted. Do not reuse a key after its retention.
 */
final class History {
  /** Takes an attempt's answer. */
  @FunctionalInterface
  interface Attempt {
    void answered(Answer answer, long now);
  }

  private final Audit audit;
  private final HistoryRecorder witness;
  private final Map<String, Account> accounts = new HashMap<>();
  private final Map<List<String>, KeyStory> keys = new HashMap<>();
  private final Map<List<Object>, Account.Change> changes = new HashMap<>();

  History(AuditSettings settings) {
    audit = new Audit(settings);
    witness = audit.witness();
  }

  Attempt sent(Request request, long sentAt) {
    return switch (request) {
      case Decide check when check.op() == Op.CHECK ->
          (answer, now) -> witness.checked(account(check), check.amounts(), answer, sentAt, now);
      case Decide decide -> {
        KeyStory story =
            keys.computeIfAbsent(
                List.of(decide.workspace(), decide.key()),
                _ -> witness.newKey(account(decide), decide.key()));
        story.sent(decide, sentAt);
        yield (answer, now) -> story.answered(decide, answer, sentAt, now);
      }
      case Request.ReadUsage read ->
          (answer, now) -> {
            if (answer instanceof Answer.Usage usage) {
              witness.read(account(read), usage, read.atMs() == null, sentAt, now);
            }
          };
      case Request.PutLimit put -> put(put, sentAt);
      case Request.Grant grant -> grant(grant, sentAt);
      case Request.DeleteLimit _ ->
          throw new IllegalArgumentException("the audit cannot follow a deleted limit");
      default -> (_, _) -> {};
    };
  }

  /** Finish-only resends, look-ups and releases that settle the keys still in doubt or held. */
  List<Decide> questions() {
    return witness.openKeys().stream().map(KeyStory::question).filter(Objects::nonNull).toList();
  }

  /** Call once, at the end. */
  Findings finish() {
    return audit.finish(0).findings();
  }

  private Attempt put(Request.PutLimit put, long sentAt) {
    Account.Change change =
        changes.computeIfAbsent(
            List.of(put), _ -> account(put).put(put.name(), put.spec(), put.size(), sentAt));
    return (answer, now) -> {
      if (answer instanceof Answer.Limit) {
        change.acknowledge(now);
      }
    };
  }

  private Attempt grant(Request.Grant grant, long sentAt) {
    Account.Change change =
        changes.computeIfAbsent(
            List.of(grant), _ -> account(grant).grant(grant.name(), grant.amount(), sentAt));
    return (answer, now) -> {
      if (answer instanceof Answer.Granted granted) {
        if (change.acknowledgedAt != AuditSettings.NEVER
            && change.periodStartMs != granted.periodStartMs()) {
          witness.report(Violation.Promise.P1, account(grant), grant + " went to two periods");
        }
        change.periodStartMs = granted.periodStartMs();
        change.acknowledge(now);
      }
    };
  }

  private Account account(Request.OnWorkspace request) {
    return accounts.computeIfAbsent(request.workspace(), name -> audit.account(name, "", false));
  }
}
