package io.tallyhall.cli.billing;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.files.TextFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads a file of limits whole, or says what is wrong with it and where. */
public final class LimitFile {
  private static final int MAX_MEBIBYTES = 64;

  private LimitFile() {}

  /** Throws {@link IllegalArgumentException} if anything in the file is wrong. */
  public static List<LimitRow> read(Path file, String thousands) {
    return parse(TextFile.read(file, MAX_MEBIBYTES), thousands);
  }

  static List<LimitRow> parse(String text, String thousands) {
    Map<List<String>, LimitRow> rows = new LinkedHashMap<>();
    List<String> problems = new ArrayList<>();
    for (FileEntry entry :
        LimitJson.isJson(text)
            ? LimitJson.entries(text)
            : CsvRows.entries(new LimitColumns(), text)) {
      try {
        LimitRow row = LimitRow.parse(entry.place(), entry.fields().get(), thousands);
        LimitRow earlier = rows.putIfAbsent(List.of(row.workspace(), row.name()), row);
        if (earlier != null) {
          problems.add(entry.place() + ": the same workspace and name as " + earlier.place());
        }
      } catch (InvalidRequestException e) {
        problems.add(entry.place() + ": " + e.getMessage());
      }
    }
    if (!problems.isEmpty()) {
      throw BadRows.of("nothing was imported", problems);
    }
    if (rows.isEmpty()) {
      throw new IllegalArgumentException("the file has no limits in it");
    }
    return List.copyOf(rows.values());
  }
}
