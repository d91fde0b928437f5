package io.tallyhall.bench.audit;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Status;
import io.tallyhall.bench.audit.FactLog.Kind;
import io.tallyhall.bench.audit.Violation.Promise;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes down what one thread's clients sent and got. All of a key's calls go to one witness. */
public final class HistoryRecorder {
  record Read(Account account, LimitUsage usage, boolean current, long from, long to) {}

  final AuditSettings settings;
  final Findings findings = new Findings();
  final FactLog facts = new FactLog();
  final List<Read> reads = new ArrayList<>();
  final List<Read> closingReads = new ArrayList<>();

  /** Keys that have not finished, in a list through the stories themselves. */
  private @Nullable KeyStory newestOpen;

  HistoryRecorder(AuditSettings settings) {
    this.settings = settings;
  }

  /** Starts the story of a key that has never been sent. */
  public KeyStory newKey(Account account, String key) {
    KeyStory story = new KeyStory(this, account, key);
    story.older = newestOpen;
    if (newestOpen != null) {
      newestOpen.newer = story;
    }
    newestOpen = story;
    findings.keys++;
    return story;
  }

  /** Notes usage that was acknowledged before the audit began. */
  public void spentBefore(Account account, Amounts amounts, long decidedAtMs) {
    note(Kind.CHARGED, account, amounts, decidedAtMs, -AuditSettings.NEVER, -AuditSettings.NEVER);
  }

  /** Judges the answer to a resend of a charge that was allowed before the audit began. */
  public void replayed(Account account, String key, Answer answer) {
    if (answer instanceof Answer.Allowed allowed) {
      if (!allowed.replayed()) {
        report(Promise.P1, account, "old key " + key + " was charged again");
      }
    } else if (!(answer instanceof Answer.Retry)) {
      report(Promise.P3, account, "old key " + key + " was allowed, but now got " + answer);
    }
  }

  /** Notes the answer to a check. */
  public void checked(Account account, Amounts amounts, Answer answer, long sentAt, long now) {
    if (answer instanceof Answer.Allowed allowed) {
      note(Kind.FITTED, account, amounts, allowed.decidedAtMs(), sentAt, now);
    } else if (answer instanceof Answer.Denied denied) {
      denied(account, amounts, denied, sentAt, now);
    } else if (answer.status() == Status.NO_LIMIT) {
      noLimit(account, amounts, sentAt);
    }
  }

  /** Notes a usage read; {@code current} unless it asked about another period. */
  public void read(Account account, Answer.Usage usage, boolean current, long sentAt, long now) {
    usage.limits().forEach(limit -> reads.add(new Read(account, limit, current, sentAt, now)));
  }

  /** Notes a usage read that began after every key was answered. */
  public void readAtEnd(
      Account account, Answer.Usage usage, boolean current, long sentAt, long now) {
    for (LimitUsage limit : usage.limits()) {
      closingReads.add(new Read(account, limit, current, sentAt, now));
    }
    for (Account.Limit limit : account.limits) {
      if (current
          && existed(limit, sentAt)
          && usage.limits().stream().noneMatch(it -> it.name().equals(limit.name()))) {
        report(Promise.P2, account, "limit " + limit.name() + " is missing from the usage");
      }
    }
  }

  /** The keys whose outcome is not yet known in full, oldest first. */
  public List<KeyStory> openKeys() {
    List<KeyStory> open = new ArrayList<>();
    for (KeyStory story = newestOpen; story != null; story = story.older) {
      open.add(story);
    }
    return open.reversed();
  }

  void close(KeyStory story) {
    if (story.older != null) {
      story.older.newer = story.newer;
    }
    if (story.newer != null) {
      story.newer.older = story.older;
    } else {
      newestOpen = story.older;
    }
    story.older = null;
    story.newer = null;
  }

  void note(Kind kind, Account account, Amounts amounts, long decidedAtMs, long from, long to) {
    for (int i = 0; i < amounts.size(); i++) {
      note(kind, account, amounts.meter(i), amounts.value(i), decidedAtMs, from, to);
    }
  }

  void note(
      Kind kind, Account account, String meter, long amount, long decidedAtMs, long from, long to) {
    for (int limit = 0; amount > 0 && limit < account.limits.size(); limit++) {
      if (account.limits.get(limit).spec().meter().equals(meter)) {
        facts.append(kind, account.id, limit, amount, decidedAtMs, from, to);
      }
    }
  }

  void denied(Account account, Amounts amounts, Answer.Denied denied, long from, long to) {
    int limit = account.indexOf(denied.limit());
    if (limit < 0) {
      report(Promise.API, account, "denied by " + denied.limit() + ", which was never put");
      return;
    }
    long amount = amounts.get(account.limits.get(limit).spec().meter());
    facts.append(Kind.DENIED, account.id, limit, amount, denied.decidedAtMs(), from, to);
  }

  /** A shortfall says that one more unit did not fit, but not under which of a meter's limits. */
  void fellShort(Account account, Amounts shortfall, long decidedAtMs, long from, long to) {
    for (int i = 0; i < shortfall.size(); i++) {
      String meter = shortfall.meter(i);
      boolean alone =
          account.limits.stream().filter(it -> it.spec().meter().equals(meter)).count() == 1;
      Kind kind = alone ? Kind.OVERAGE : Kind.USED_OR_OVERAGE;
      note(kind, account, meter, shortfall.value(i), decidedAtMs, from, to);
      if (alone) {
        note(Kind.DENIED, account, meter, 1, decidedAtMs, from, to);
      }
    }
  }

  void noLimit(Account account, Amounts amounts, long sentAt) {
    boolean allCapped =
        amounts.toMap().keySet().stream()
            .allMatch(
                meter ->
                    account.limits.stream()
                        .anyMatch(it -> it.spec().meter().equals(meter) && existed(it, sentAt)));
    if (allCapped && !amounts.isEmpty()) {
      report(Promise.P2, account, "no_limit for " + amounts + " after its limits were put");
    }
  }

  void report(Promise promise, Account account, String detail) {
    findings.report(promise, account.workspace(), detail);
  }

  private static boolean existed(Account.Limit limit, long time) {
    return limit.sizes().getFirst().acknowledgedAt < time;
  }
}
