package io.tallyhall.cli.billing;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a line of work. Where some are plainly amounts, a caller's other fields are
 * ignored. Otherwise each other field is a meter, so that a misspelt one cannot go unbilled.
 *
 * @param ignored gets the names of those fields
 */
record WorkColumns(Set<String> ignored) implements CsvColumns {
  static final String PER_METER = "amounts.";
  static final String PER_LABEL = "labels.";
  static final String SHORTFALL = "shortfall";
  static final String LABELS = "labels";
  static final String ANSWERED = "answered";

  // These two are read only to refuse a line that is no piece of work.
  static final String STATUS = "status";
  static final String TYPE = "type";

  private static final List<String> REQUIRED = List.of("workspace", "key", "time");
  private static final Set<String> FIXED =
      Set.of(
          "workspace",
          "key",
          "time",
          "decided_at",
          "op",
          "meter",
          "amount",
          "amounts",
          "subject",
          "member",
          LABELS);

  /** The meter whose amount is in that field, if the name says so. */
  static @Nullable String meterOf(String name, Collection<String> all) {
    if (name.startsWith(PER_METER)) {
      return name.substring(PER_METER.length());
    }
    boolean other =
        !name.isEmpty()
            && !FIXED.contains(name)
            && !name.equals("notes")
            && !name.startsWith(PER_LABEL);
    return other && all.stream().noneMatch(WorkColumns::isPlainlyAmount) ? name : null;
  }

  /** Other names for notes are likely meters too, so the cell must tell. */
  static boolean isNote(String name, String cell) {
    return LimitRow.NOTES.contains(name) && !cell.matches("(?U)\\P{L}*\\d([eE]\\+)?\\P{L}*");
  }

  /** Where every other field is a meter, so is one of that name. */
  static boolean isShortfall(String name, Collection<String> all) {
    return (name.equals(SHORTFALL) || name.startsWith(SHORTFALL + "."))
        && meterOf(name, all) == null;
  }

  static boolean isAnswered(String name, Collection<String> all) {
    return name.equals(ANSWERED) && meterOf(name, all) == null;
  }

  /** Where every other field is a meter, a meter of such a name must be written with its prefix. */
  static boolean namesParty(String name) {
    return name.equals("subject") || name.equals("member");
  }

  private static boolean isPlainlyAmount(String name) {
    return name.equals("amount") || name.equals("amounts") || name.startsWith(PER_METER);
  }

  @Override
  public String rowName() {
    return "work item";
  }

  @Override
  public List<String> required() {
    return REQUIRED;
  }

  @Override
  public List<String> missingFrom(List<String> header) {
    return CsvColumns.super.missingFrom(header).stream()
        .filter(name -> !(name.equals("time") && header.contains("decided_at")))
        .toList();
  }

  @Override
  public String canonical(String name) {
    return name.replaceFirst("^(@?timestamp|finished.?at)$", "time")
        .replaceFirst("^decided.?at$", "decided_at")
        .replaceFirst("^idempotency.?key$", "key");
  }

  @Override
  public boolean isRead(String name, List<String> header) {
    boolean isKnown =
        FIXED.contains(name)
            || name.equals(ANSWERED)
            || name.startsWith(PER_LABEL)
            || isShortfall(name, header)
            || meterOf(name, header) != null;
    if (!isKnown && !name.isEmpty() && !LimitRow.NOTES.contains(name)) {
      ignored.add(name);
    }
    return isKnown || name.equals(STATUS) || (name.equals(TYPE) && header.contains("id"));
  }

  @Override
  public @Nullable String objectionTo(String name) {
    return name.matches("time.?zone") ? "is not read; put the offset in each time" : null;
  }

  @Override
  public boolean isFreeText(String name) {
    return name.equals("workspace")
        || name.equals("key")
        || name.equals("meter")
        || namesParty(name);
  }

  @Override
  public boolean isAmount(String name, List<String> header) {
    return name.equals("amount") || isShortfall(name, header) || meterOf(name, header) != null;
  }

  @Override
  public boolean looksLikeRow(List<String> cells) {
    return cells.size() > REQUIRED.size() && cells.stream().anyMatch(LogFile::looksLikeTime);
  }
}
