package io.tallyhall.ledger.command;

import io.tallyhall.api.Labels;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One holder's itemised usage of one workspace. Work whose combination of labels finds no room is
 * <em>other</em>. From cluster format 8, that is also counted in <em>parts</em> by each label
 * alone, so that one label's many values do not hide another's.
 */
public final class LabelTotals {
  /** The labels by which other work is counted. */
  private static final int MAX_NAMES = 16;

  private static final ReadHistory.Step[] STEPS = ReadHistory.Step.values();

  /**
   * @param labels null for other work
   * @param isPartOfOther whether it says how much of the other work had its one label
   */
  public record Cell(
      ReadHistory.Step step,
      long startMs,
      @Nullable Labels labels,
      int meter,
      long amount,
      boolean isPartOfOther) {
    private static final int OTHER = 0;
    private static final int LABELLED = 1;
    private static final int PART = 2;

    public Cell {
      if (isPartOfOther && labels != null && labels.toMap().size() != 1) {
        throw new MalformedException("a part of other usage needs one label");
      }
    }

    void write(ByteWriter out) {
      out.u8(step.ordinal()).varint(startMs / step.lengthMs);
      out.u8(labels == null ? OTHER : isPartOfOther ? PART : LABELLED);
      if (labels != null) {
        labels.write(out);
      }
      out.varint(meter).varint(amount);
    }

    static Cell read(ByteReader in) {
      ReadHistory.Step step = in.oneOf(STEPS);
      long startMs = step.lengthMs * in.upTo(Integer.MAX_VALUE);
      int kind = in.upTo(PART);
      return new Cell(
          step,
          startMs,
          kind == OTHER ? null : Labels.read(in),
          in.upTo(LimitSet.MAX_LIMITS_EVER),
          in.varint() & Rules.MAX_AMOUNT,
          kind == PART);
    }
  }

  /** Its account's. */
  public final Position slot;

  /** Who may change it in place. Anyone else must copy it, since a worker may be reading it. */
  public @Nullable Object owner;

  private final LabelCells whole;
  private final Map<String, LabelCells> partsByName = new TreeMap<>();

  public LabelTotals(Position slot) {
    this(slot, new LabelCells());
  }

  private LabelTotals(Position slot, LabelCells whole) {
    this.slot = slot;
    this.whole = whole;
  }

  /** Counts work in the hour and the day of its decision. */
  public void add(LineItem item, Cost work, long decidedAtMs, long nowMs) {
    add(item, work, decidedAtMs, nowMs, true);
  }

  public void add(LineItem item, Cost work, long decidedAtMs, long nowMs, boolean countsParts) {
    if (whole.tidy(nowMs)) {
      partsByName.values().forEach(parts -> parts.tidy(nowMs));
      partsByName.values().removeIf(LabelCells::isEmpty);
    }
    boolean mayGrow = item.mayTakeMemory();
    int number = whole.numberOf(item.labels(), mayGrow);
    for (ReadHistory.Step step : STEPS) {
      for (int i = 0; i < work.size(); i++) {
        if (number == LabelCells.OTHER
            || !whole.add(step, decidedAtMs, number, work.meter(i), work.amount(i), mayGrow)) {
          var cell =
              new Cell(step, decidedAtMs, item.labels(), work.meter(i), work.amount(i), false);
          addAsOther(cell, countsParts, mayGrow);
        }
      }
    }
  }

  /** Adds a cell of another holder. */
  public void add(Cell cell) {
    add(cell, true);
  }

  public void add(Cell cell, boolean countsParts) {
    if (cell.isPartOfOther) {
      addToParts(cell, true);
    } else if (!addIfItFits(whole, cell, cell.labels, true)) {
      addAsOther(cell, countsParts, true);
    }
  }

  private void addAsOther(Cell cell, boolean countsParts, boolean mayGrow) {
    whole.add(cell.step, cell.startMs, LabelCells.OTHER, cell.meter, cell.amount, true);
    if (countsParts) {
      addToParts(cell, mayGrow);
    }
  }

  private void addToParts(Cell cell, boolean mayGrow) {
    for (var label : (cell.labels == null ? Labels.NONE : cell.labels).toMap().entrySet()) {
      LabelCells parts = partsOf(label.getKey(), mayGrow);
      if (parts != null) {
        addIfItFits(parts, cell, Labels.of(label.getKey(), label.getValue()), mayGrow);
      }
    }
  }

  private static boolean addIfItFits(
      LabelCells table, Cell cell, @Nullable Labels labels, boolean mayGrow) {
    int number = table.numberOf(labels, mayGrow);
    return number != LabelCells.OTHER
        && table.add(cell.step, cell.startMs, number, cell.meter, cell.amount, mayGrow);
  }

  private @Nullable LabelCells partsOf(String name, boolean mayGrow) {
    return mayGrow && partsByName.size() < MAX_NAMES
        ? partsByName.computeIfAbsent(name, _ -> new LabelCells())
        : partsByName.get(name);
  }

  /** A repeat changes nothing. */
  public void put(Cell cell) {
    LabelCells table =
        cell.isPartOfOther && cell.labels != null
            ? partsOf(cell.labels.toMap().keySet().iterator().next(), true)
            : whole;
    if (table != null) {
      table.put(cell);
    }
  }

  public List<Cell> cells() {
    List<Cell> all = new ArrayList<>();
    forEach(all::add);
    return all;
  }

  /** A list of them takes several times what they do here. */
  public void forEach(Consumer<Cell> visitor) {
    whole.cells(false).forEach(visitor);
    for (LabelCells parts : partsByName.values()) {
      parts.cells(true).filter(cell -> cell.labels != null).forEach(visitor);
    }
  }

  public long heapBytes() {
    long bytes = whole.heapBytes();
    if (!partsByName.isEmpty()) {
      bytes += partsByName.values().stream().mapToLong(LabelCells::heapBytes).sum();
    }
    return bytes;
  }

  public LabelTotals copy() {
    LabelTotals copy = new LabelTotals(slot, whole.copy());
    partsByName.forEach((name, parts) -> copy.partsByName.put(name, parts.copy()));
    return copy;
  }

  public boolean hasParts() {
    return !partsByName.isEmpty();
  }

  public void write(Supplier<ByteWriter> pieces) {
    ByteWriter head = pieces.get();
    slot.write(head);
    whole.write(head, pieces);
    if (hasParts()) {
      pieces.get().varint(partsByName.size());
      partsByName.forEach((name, parts) -> parts.write(pieces.get().string(name), pieces));
    }
  }

  public static LabelTotals read(Supplier<ByteReader> pieces, boolean hasParts) {
    ByteReader head = pieces.get();
    LabelTotals totals = new LabelTotals(Position.read(head), LabelCells.read(head, pieces));
    for (int left = hasParts ? pieces.get().upTo(MAX_NAMES) : 0; left > 0; left--) {
      ByteReader in = pieces.get();
      totals.partsByName.put(in.string(), LabelCells.read(in, pieces));
    }
    return totals;
  }
}
