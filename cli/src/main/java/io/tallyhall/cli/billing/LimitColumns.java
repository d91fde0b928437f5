package io.tallyhall.cli.billing;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The columns of a table of limits. */
final class LimitColumns implements CsvColumns {
  private static final Set<String> AMOUNTS = Set.of("limit", "every", "rollover", "alert_below");
  private static final Set<String> FREE_TEXT = Set.of("workspace", "name", "meter", "time_zone");

  @Override
  public String rowName() {
    return "limit";
  }

  @Override
  public List<String> required() {
    return LimitRow.REQUIRED;
  }

  @Override
  public String canonical(String name) {
    return name.replaceFirst("^time.?zone$", "time_zone");
  }

  @Override
  public boolean isRead(String name, List<String> header) {
    return !name.isEmpty() && !LimitRow.NOTES.contains(name);
  }

  @Override
  public @Nullable String objectionTo(String name) {
    return LimitRow.FIELDS.contains(name)
        ? null
        : "is not one of %s; delete it, or name it notes"
            .formatted(String.join(", ", LimitRow.FIELDS));
  }

  @Override
  public boolean isFreeText(String name) {
    return FREE_TEXT.contains(name);
  }

  @Override
  public boolean isAmount(String name, List<String> header) {
    return AMOUNTS.contains(name);
  }

  @Override
  public boolean mayFollowAnAmount(String name, List<String> header) {
    return name.equals("limit") || header.equals(LimitRow.DEFINITION);
  }

  @Override
  public boolean looksLikeRow(List<String> cells) {
    return cells.size() >= required().size() - 1
        && (cells.stream().anyMatch(cell -> LimitRow.period(cell).isPresent())
            || (cells.size() >= required().size()
                && cells.stream().anyMatch(cell -> cell.matches("\\d+"))));
  }
}
