package io.tallyhall.restore;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.command.RestoreItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Tells apart the uses of a key that the old cluster forgot and then took for new. The last use
 * keeps the key. Each earlier one gets a key of its own, on its lines and on the backup's records.
 */
public final class KeyUses {
  private static final String EARLIER = "earlier-use:";

  private final UnaryOperator<String> recordKey;
  private final long keptMs;
  private final long backedUpMs;
  private final List<WorkLine> lines = new ArrayList<>();
  private final List<WorkLine> unclear = new ArrayList<>();

  /** By the first half of a key's hash and the end of each earlier use, that use's position. */
  private final Map<Position, NavigableMap<Long, Position>> moves = new HashMap<>();

  /**
   * @param records the backup's, of the lines' keys
   * @param keptMs a key was remembered for at least so long after its last bill
   * @param backedUpMs the backup has all earlier calls
   */
  public KeyUses(
      List<WorkLine> all,
      List<RestoreItem.OfRecord> records,
      UnaryOperator<String> recordKey,
      long keptMs,
      long backedUpMs) {
    this.recordKey = recordKey;
    this.keptMs = keptMs;
    this.backedUpMs = backedUpMs;
    Map<Position, Long> billedMs = new HashMap<>();
    for (RestoreItem.OfRecord each : records) {
      if (!(each.record() instanceof KeyRecord.Bound)) {
        billedMs.merge(halfOf(each), each.endedAtMs(), Math::max);
      }
    }
    Map<Position, List<WorkLine>> byKey = new LinkedHashMap<>();
    all.forEach(it -> byKey.computeIfAbsent(it.position(), _ -> new ArrayList<>(1)).add(it));
    byKey.forEach((key, ofKey) -> add(ofKey, billedMs.get(WorkLog.halfOf(key))));
  }

  static boolean isOfAnEarlierUse(WorkLine line) {
    return line.key().startsWith(EARLIER);
  }

  /**
   * Notes the records, and returns the log that has them.
   *
   * @param plain of the same lines, with no record as yet
   */
  public WorkLog logOf(WorkLog plain, List<RestoreItem.OfRecord> records) {
    WorkLog log = moves.isEmpty() ? plain : plain.with(lines);
    records.forEach(each -> log.note(moved(each)));
    unclear.forEach(
        line ->
            log.contradict(
                line,
                "its key may have been forgotten and used again, and it is taken for a late report; log a new use as a commit"));
    return log;
  }

  /** {@code billedMs} is when the backup's last record of the key ended; null if it has none. */
  private void add(List<WorkLine> ofKey, @Nullable Long billedMs) {
    List<WorkLine> use = new ArrayList<>();
    long lastMs = 0;
    for (WorkLine line :
        ofKey.stream().sorted(Comparator.comparingLong(WorkLine::timeMs)).toList()) {
      if (billedMs != null && billedMs <= line.timeMs()) {
        lastMs = Math.max(lastMs, billedMs);
      }
      // If the backup has only an older record of it, the cluster answered it from that.
      boolean replayed = billedMs != null && billedMs == lastMs && line.timeMs() < backedUpMs;
      long idleMs = lastMs == 0 || replayed || line.op() == Op.REFUND ? 0 : line.timeMs() - lastMs;
      if (idleMs > keptMs + (line.op() == Op.REPORT ? Rules.MAX_TTL_MS : 0)) {
        endUse(line, use);
      } else if (idleMs > keptMs && line.timeMs() >= backedUpMs) {
        unclear.add(line);
      }
      use.add(line);
      lastMs = Math.max(lastMs, line.timeMs());
    }
    lines.addAll(use);
  }

  private void endUse(WorkLine next, List<WorkLine> use) {
    String key = EARLIER + recordKey.apply(next.timeMs() + " " + next.key());
    use.forEach(line -> lines.add(line.under(key)));
    use.clear();
    long endMs = next.timeMs() - WorkBiller.MISDATED_MS;
    move(next.position(), endMs, Position.of(next.workspace(), key));
    move(
        Position.of(next.workspace(), recordKey.apply(next.key())),
        endMs,
        Position.of(next.workspace(), recordKey.apply(key)));
  }

  private void move(Position from, long endMs, Position to) {
    moves.computeIfAbsent(WorkLog.halfOf(from), _ -> new TreeMap<>()).putIfAbsent(endMs, to);
  }

  private RestoreItem.OfRecord moved(RestoreItem.OfRecord stored) {
    NavigableMap<Long, Position> uses = moves.get(halfOf(stored));
    if (uses == null || uses.lastKey() <= stored.endedAtMs()) {
      return stored;
    }
    Position key = requireNonNull(uses.higherEntry(stored.endedAtMs())).getValue();
    Position position =
        switch (stored.record()) {
          case KeyRecord.Addition added -> added.positionFor(key);
          case KeyRecord.Refund refund -> refund.positionFor(key);
          default -> key;
        };
    return new RestoreItem.OfRecord(position, stored.endedAtMs(), stored.record())
        .across(stored.details());
  }

  private static Position halfOf(RestoreItem.OfRecord stored) {
    return WorkLog.halfOf(stored.across(stored.details()).position());
  }
}
