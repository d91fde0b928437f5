package io.tallyhall.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The keys of a workspace's logged changes, so that a resend gets its first answer. */
final class ChangeKeys {
  private record Answered(long timeMs, PastChange change) {}

  private final WorkLog backup;
  private final long forgottenThroughMs;
  private final Map<Position, Answered> byKey = new LinkedHashMap<>();
  private final List<PastChange> made = new ArrayList<>();

  /**
   * @param backup has the backup's records of these keys
   */
  ChangeKeys(WorkLog backup, long forgottenThroughMs) {
    this.backup = backup;
    this.forgottenThroughMs = forgottenThroughMs;
  }

  /** A change that is made again, and the limits that it met. */
  void add(TimedChange change, LimitSet limits) {
    PastChange past = answerTo(change, limits);
    if (past != null) {
      put(change, past);
      made.add(past);
    }
  }

  /**
   * One that needs no making, and whose key the backup may lack all the same.
   *
   * @param remembered by the account, with the very answers
   */
  void addUnlessKnown(TimedChange change, LimitSet limits, List<PastChange> remembered) {
    ChangeLine line = change.line();
    PastChange past =
        line.isGrant()
            ? granted(change, requireNonNullElse(line.periodStartMs(), line.timeMs()))
            : answerTo(change, limits);
    if (past != null
        && change.throughMs() > forgottenThroughMs
        && backup.recordAt(positionOf(change)) == null) {
      put(change, line.isGrant() ? past : asRemembered(past, remembered));
    }
  }

  /** The key may outlast its period. */
  void addGrant(TimedChange change, Period period) {
    put(change, granted(change, period.startMs()));
  }

  private static PastChange granted(TimedChange grant, long periodStartMs) {
    long amount = ((Request.Grant) grant.line().request()).amount();
    return new PastChange(0, new Answer.Granted(amount, periodStartMs, true));
  }

  /**
   * The backup's record of that grant's key, if it is too old to have been made during the backup.
   */
  @Nullable KnownGrant oldGrant(TimedChange grant, long imageMs) {
    RestoreItem.OfRecord found = backup.recordAt(positionOf(grant));
    return found != null
            && found.record() instanceof KeyRecord.LimitChange(long atMs, PastChange past, long _)
            && past.answer() instanceof Answer.Granted granted
            && atMs + WorkBiller.MISDATED_MS < imageMs
        ? new KnownGrant(granted.amount(), granted.periodStartMs(), atMs + Rules.MAX_TTL_MS)
        : null;
  }

  /** Those that an account remembers beyond the retention, oldest first. */
  List<PastChange> made() {
    return made;
  }

  List<RestoreItem> records(long limitSetVersion) {
    List<RestoreItem> records = new ArrayList<>();
    byKey.forEach(
        (position, it) ->
            records.add(
                new RestoreItem.OfRecord(
                    position,
                    it.timeMs,
                    new KeyRecord.LimitChange(it.timeMs, it.change, limitSetVersion))));
    return records;
  }

  /** For a change of the whole workspace that the images lack. */
  void add(WorkspaceLine line, Answer answer) {
    if (!line.request().key().isEmpty()) {
      PastChange past = new PastChange(line.request().changeId(), answer);
      if (byKey.putIfAbsent(
              requireNonNull(PastChange.positionOf(line.request())),
              new Answered(line.timeMs(), past))
          == null) {
        made.add(past);
      }
    }
  }

  /** For one that needs no making. It may have changed nothing, and so be later than they are. */
  void addUnlessKnown(WorkspaceLine line, Answer imaged, List<PastChange> remembered) {
    Position key = PastChange.positionOf(line.request());
    if (key != null && line.timeMs() > forgottenThroughMs && backup.recordAt(key) == null) {
      var past = new PastChange(line.request().changeId(), imaged);
      byKey.putIfAbsent(key, new Answered(line.timeMs(), asRemembered(past, remembered)));
    }
  }

  private static PastChange asRemembered(PastChange past, List<PastChange> remembered) {
    return remembered.stream().filter(it -> it.id() == past.id()).findAny().orElse(past);
  }

  /** A key that was forgotten and used again stands for its last use. */
  private void put(TimedChange change, PastChange past) {
    byKey.merge(
        positionOf(change),
        new Answered(change.atMs(), past),
        (old, next) -> old.timeMs > next.timeMs ? old : next);
  }

  private static Position positionOf(TimedChange change) {
    return requireNonNull(PastChange.positionOf(change.line().request()));
  }

  /** Null unless it is a PUT or DELETE with a key. */
  private static @Nullable PastChange answerTo(TimedChange change, LimitSet limits) {
    ChangeLine line = change.line();
    if (!line.hasKey()) {
      return null;
    }
    long version = change.version() > 0 ? change.version() : limits.versionOf(line.name());
    long id = PastChange.idOf(line.request());
    if (line.request() instanceof Request.PutLimit put) {
      return new PastChange(id, new Answer.Limit(put.name(), put.spec(), put.size(), version));
    }
    return limits.namesakes(line.name()).stream()
        .min(
            Comparator.comparingLong((Limit it) -> Math.abs(it.version() - version))
                .thenComparing(it -> !it.live()))
        .map(it -> new PastChange(id, new Answer.Limit(it.name(), it.spec(), it.size(), version)))
        .orElse(null);
  }
}
