package io.tallyhall.ledger.backup;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.RestoreItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The callers' finished work, one line for each key, and the backup's records of those keys. */
public final class WorkLog {
  private static final Comparator<WorkLine> IN_TIME =
      Comparator.comparingLong(WorkLine::timeMs).thenComparing(WorkLine::key);

  private final UnaryOperator<String> recordKey;
  private final Map<String, List<WorkLine>> byWorkspace = new TreeMap<>();
  private final List<String> problems = new ArrayList<>();
  private final Set<Position> wanted = new HashSet<>();
  private final Map<Position, RestoreItem.OfRecord> records = new HashMap<>();

  /**
   * @param recordKey gives the key under which the clients record a key's work once its hold ended
   */
  public WorkLog(List<WorkLine> lines, UnaryOperator<String> recordKey) {
    this.recordKey = recordKey;
    Map<Position, WorkLine> byKey = new HashMap<>();
    lines.forEach(line -> byKey.merge(line.position(), line, this::join));
    for (WorkLine line : lines) {
      Position second = recordPosition(line);
      wanted.add(line.position());
      wanted.add(second);
      WorkLine sameWork = byKey.remove(second);
      if (sameWork != null) {
        byKey.merge(line.position(), sameWork, this::join);
      }
    }
    for (WorkLine line : byKey.values()) {
      byWorkspace.computeIfAbsent(line.workspace(), _ -> new ArrayList<>()).add(line);
    }
    byWorkspace.values().forEach(each -> each.sort(IN_TIME));
  }

  public boolean isEmpty() {
    return byWorkspace.isEmpty();
  }

  /** The lines that contradict another. */
  public List<String> problems() {
    return List.copyOf(problems);
  }

  /** Give it every record of the backup, before the images are merged. */
  public void note(RestoreItem.OfRecord record) {
    if (wanted.contains(record.position())) {
      records.merge(record.position(), record, (a, b) -> a.endedAtMs() >= b.endedAtMs() ? a : b);
    }
  }

  /** The same work gives the same bytes, in whatever order and form it was logged. */
  public void encode(Consumer<byte[]> pieces) {
    for (List<WorkLine> lines : byWorkspace.values()) {
      for (WorkLine line : lines) {
        ByteWriter out = new ByteWriter().string(line.workspace()).string(line.key());
        line.amounts().write(out.varint(line.timeMs()).u8(line.op().ordinal()));
        pieces.accept(out.toArray());
      }
    }
  }

  Set<String> workspaces() {
    return byWorkspace.keySet();
  }

  /** In order of time. */
  List<WorkLine> linesOf(String workspace) {
    return byWorkspace.getOrDefault(workspace, List.of());
  }

  Position recordPosition(WorkLine line) {
    return Position.of(line.workspace(), recordKey.apply(line.key()));
  }

  RestoreItem.@Nullable OfRecord recordAt(Position position) {
    return records.get(position);
  }

  /** A key may be logged again by a resend, or once for each meter. */
  private WorkLine join(WorkLine one, WorkLine other) {
    Map<String, Long> amounts = one.amounts().toMap();
    other
        .amounts()
        .toMap()
        .forEach(
            (meter, amount) -> {
              Long before = amounts.putIfAbsent(meter, amount);
              if (before != null && !before.equals(amount)) {
                problems.add(
                    "%s: the key has %d %s here, and %d at %s; keep the line with its total"
                        .formatted(other.place(), amount, meter, before, one.place()));
              }
            });
    return new WorkLine(
        one.place(),
        one.workspace(),
        one.key(),
        Amounts.of(amounts),
        Math.min(one.timeMs(), other.timeMs()),
        one.op().compareTo(other.op()) <= 0 ? one.op() : other.op());
  }
}
