package io.tallyhall.cli.remote;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.files.TextFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The workspaces that cannot be invoiced yet, and the file that passes them to a later export. */
final class SetAside {
  private static final int MAX_MEBIBYTES = 256;
  private static final int SHOWN = 10;

  private final @Nullable Path file;
  private final String selection;
  private final Map<String, String> reasons = new ConcurrentSkipListMap<>();

  /**
   * @param file null if any such workspace is to fail the export
   * @param selection the options that the later export must repeat
   */
  SetAside(@Nullable Path file, String selection) {
    // An earlier list may be all that says which invoices are still to be made.
    if (file != null && Files.exists(file)) {
      throw new IllegalArgumentException("--set-aside: " + file + " exists; name a new file");
    }
    this.file = file;
    this.selection = selection;
  }

  static List<String> read(Path file, String selection) {
    JsonNode list;
    try {
      list = Api.JSON.readTree(TextFile.read(file, MAX_MEBIBYTES));
    } catch (JsonProcessingException e) {
      list = Api.body();
    }
    if (!list.path("workspaces").isObject()) {
      throw new IllegalArgumentException("--only: " + file + " was not written by --set-aside");
    } else if (!list.path("export").asText().equals(selection)) {
      throw new IllegalArgumentException(
          "--only: %s is the rest of an export with %s"
              .formatted(file, list.path("export").asText()));
    }
    return list.path("workspaces").propertyStream().map(Map.Entry::getKey).toList();
  }

  /** From any thread. */
  void add(String workspace, String reason) {
    reasons.putIfAbsent(workspace, reason);
  }

  boolean has(String workspace) {
    return reasons.containsKey(workspace);
  }

  void saveOrFail(PrintWriter err) throws IOException {
    String count = TextTable.grouped(reasons.size());
    if (file != null) {
      ObjectNode list = Api.body().put("export", selection);
      reasons.forEach(list.putObject("workspaces")::put);
      try {
        Files.writeString(
            file, list.toPrettyString(), StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
      } catch (IOException e) {
        throw new IOException("--set-aside: cannot write " + file + ": " + e, e);
      }
      err.println("workspaces set aside in " + file + ": " + count + firstReasons());
    } else if (!reasons.isEmpty()) {
      throw new IOException(
          "workspaces that are not ready: %s. --set-aside FILE exports the others, and --only FILE later gives the rest%s"
              .formatted(count, firstReasons()));
    }
  }

  private String firstReasons() {
    return reasons.entrySet().stream()
        .limit(SHOWN)
        .map(each -> "\n  " + each.getKey() + ": " + each.getValue())
        .collect(Collectors.joining());
  }
}
