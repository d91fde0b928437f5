package io.tallyhall.cli.billing;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of a logged change. An unknown one is refused, so that a zone cannot be misspelt. */
final class ChangeColumns implements CsvColumns {
  private static final List<String> FIELDS =
      Stream.concat(
              LimitRow.FIELDS.stream(),
              Stream.of(
                  "op",
                  "time",
                  "version",
                  "key",
                  "amount",
                  "period_start",
                  "period_end",
                  "status",
                  "sent_at",
                  "subject",
                  "member",
                  "if_version",
                  "expires_at",
                  "plan",
                  "plan_version",
                  "limits",
                  "default",
                  "itemise",
                  "suspended",
                  "from",
                  "purge"))
          .toList();

  /** The rest of a call, its answer and the usage after it, which may so be logged as they are. */
  private static final Set<String> IGNORED =
      Set.of("change_id", "if_limits", "replayed", "period_limit", "period_used", "usage");

  private final LimitColumns limits = new LimitColumns();

  @Override
  public String rowName() {
    return "change";
  }

  @Override
  public List<String> required() {
    return List.of("op", "workspace", "name", "time");
  }

  @Override
  public String canonical(String name) {
    return limits.canonical(name).replaceFirst("^@?timestamp$", "time");
  }

  @Override
  public boolean isRead(String name, List<String> header) {
    return limits.isRead(name, header) && !IGNORED.contains(name);
  }

  @Override
  public @Nullable String objectionTo(String name) {
    return FIELDS.contains(name) ? null : "is not one of " + String.join(", ", FIELDS);
  }

  @Override
  public boolean isFreeText(String name) {
    return limits.isFreeText(name) || name.equals("key") || WorkColumns.namesParty(name);
  }

  @Override
  public boolean isAmount(String name, List<String> header) {
    return limits.isAmount(name, header) || name.equals("amount");
  }

  @Override
  public boolean mayFollowAnAmount(String name, List<String> header) {
    return List.of("limit", "amount").contains(name);
  }

  @Override
  public boolean looksLikeRow(List<String> cells) {
    return cells.size() >= required().size()
        && cells.stream().anyMatch(cell -> cell.matches("(?i)put|delete|grant|period|revoke"));
  }
}
