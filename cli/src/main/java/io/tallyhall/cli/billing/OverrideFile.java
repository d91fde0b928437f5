package io.tallyhall.cli.billing;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Party;
import io.tallyhall.api.Rules;
import io.tallyhall.files.TextFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A table of one workspace's overrides. */
public final class OverrideFile implements CsvColumns {
  /** A null {@code size} ends the override. */
  public record Row(String place, Party party, String name, @Nullable Long size) {}

  private static final int MAX_MEBIBYTES = 64;
  private static final List<String> COLUMNS = List.of("subject", "member", "name", "limit");
  private static final String ENDS_IT = "unset";

  private OverrideFile() {}

  /** Throws {@link IllegalArgumentException} if anything in the file is wrong. */
  public static List<Row> read(Path file, String thousands) {
    Map<List<Object>, Row> rows = new LinkedHashMap<>();
    List<String> problems = new ArrayList<>();
    for (FileEntry entry :
        CsvRows.entries(new OverrideFile(), TextFile.read(file, MAX_MEBIBYTES))) {
      try {
        Row row = parse(entry.place(), entry.fields().get(), thousands);
        Row earlier = rows.putIfAbsent(List.of(row.party, row.name), row);
        if (earlier != null) {
          problems.add(entry.place() + ": the same subject, member and name as " + earlier.place);
        }
      } catch (InvalidRequestException e) {
        problems.add(entry.place() + ": " + e.getMessage());
      }
    }
    if (!problems.isEmpty()) {
      throw BadRows.of("nothing was imported", problems);
    } else if (rows.isEmpty()) {
      throw new IllegalArgumentException("the file has no overrides in it");
    }
    return List.copyOf(rows.values());
  }

  private static Row parse(String place, Map<String, String> fields, String thousands) {
    String member = fields.getOrDefault("member", "");
    String name = fields.getOrDefault("name", "");
    String limit = fields.getOrDefault("limit", "");
    Rules.checkName("name", name);
    return new Row(
        place,
        Party.of(fields.getOrDefault("subject", ""), member.isEmpty() ? null : member),
        name,
        limit.equals(ENDS_IT) ? null : WrittenAmount.parse("limit", limit, thousands));
  }

  @Override
  public String rowName() {
    return "override";
  }

  @Override
  public List<String> required() {
    return List.of("subject", "name", "limit");
  }

  @Override
  public String canonical(String name) {
    return name;
  }

  @Override
  public boolean isRead(String name, List<String> header) {
    return !name.isEmpty() && !LimitRow.NOTES.contains(name);
  }

  @Override
  public @Nullable String objectionTo(String name) {
    return COLUMNS.contains(name)
        ? null
        : "is not one of %s; delete it, or name it notes".formatted(String.join(", ", COLUMNS));
  }

  @Override
  public boolean isFreeText(String name) {
    return COLUMNS.contains(name) && !name.equals("limit");
  }

  @Override
  public boolean isAmount(String name, List<String> header) {
    return name.equals("limit");
  }

  @Override
  public boolean looksLikeRow(List<String> cells) {
    return cells.size() >= required().size()
        && cells.stream().anyMatch(cell -> cell.matches("\\d+") || cell.equals(ENDS_IT));
  }
}
