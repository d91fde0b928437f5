package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.cli.billing.CsvExport;
import io.tallyhall.cli.billing.LimitRow;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints nothing until every workspace has been read or set aside: no bill is partly printed. */
@Command(name = "export", description = "Prints every workspace's usage, as CSV.")
public final class ExportCommand extends RemoteCommand {
  /** A range's time may lag the node's that listed the workspaces. */
  private static final Duration CLOCK_SLACK = Duration.ofSeconds(2);

  @Option(
      names = "--at",
      paramLabel = "TIME",
      converter = InstantOption.class,
      description = InstantOption.HELP)
  @Nullable Instant at;

  @Option(
      names = "--ended-between",
      arity = "2",
      paramLabel = "TIME",
      converter = InstantOption.Boundary.class,
      description =
          "Every period that ended from the first time until before the second. Fails unless all are final and kept.")
  List<Instant> endedBetween = new ArrayList<>();

  @Option(names = "--name", paramLabel = "NAME", description = "Only the limits of this name.")
  @Nullable String name;

  @Option(
      names = "--period",
      split = ",",
      paramLabel = "PERIOD",
      description = "With --ended-between: only the limits with such periods, as in month,year.")
  List<String> periods = new ArrayList<>();

  @Option(
      names = "--set-aside",
      paramLabel = "FILE",
      description =
          "Leave out the workspaces that would fail the export, and list them in this new file.")
  @Nullable Path setAsideFile;

  @Option(
      names = "--only",
      paramLabel = "FILE",
      description = "Only the workspaces that the same export set aside in this file.")
  @Nullable Path onlyFile;

  @Option(names = "--require-final", description = "Fail if any figure could still change.")
  boolean requireFinal;

  @Option(
      names = "--skip-purged",
      description = "Go on although purged workspaces had periods that belong in the export.")
  boolean skipPurged;

  @Option(
      names = "--skip-deleted-lifetime",
      description =
          "Leave out deleted lifetime limits, such as ended trials, which are never final.")
  boolean skipDeletedLifetime;

  private boolean lacksPurged;
  private List<UsageRow> exported = List.of();

  @Override
  JsonNode ask(Api api) throws IOException {
    boolean byWindow = !endedBetween.isEmpty();
    if (byWindow && (at != null || endedBetween.size() != 2)) {
      throw new IllegalArgumentException("give --ended-between once, and without --at");
    } else if (!byWindow && !periods.isEmpty()) {
      throw new IllegalArgumentException("--period needs --ended-between");
    } else if (!byWindow
        && (setAsideFile != null || onlyFile != null)
        && (at == null || !requireFinal)) {
      throw new IllegalArgumentException(
          "--set-aside and --only need --ended-between, or --at with --require-final");
    }
    SetAside setAside = new SetAside(setAsideFile, selection());
    exported = byWindow ? inWindow(api, setAside) : atOneTime(api, setAside);
    return Api.body();
  }

  private String selection() {
    String time =
        endedBetween.isEmpty()
            ? "--at " + at
            : "--ended-between " + endedBetween.getFirst() + " " + endedBetween.getLast();
    String kinds = periods.stream().sorted().distinct().collect(Collectors.joining(","));
    return time
        + (name == null ? "" : " --name " + name)
        + (kinds.isEmpty() ? "" : " --period " + kinds);
  }

  private List<String> workspaces(Api api) throws IOException {
    List<String> only = onlyFile == null ? null : SetAside.read(onlyFile, selection());
    List<String> all = withDeleted(api);
    if (lacksPurged && !skipPurged && (requireFinal || !endedBetween.isEmpty())) {
      throw new IOException(
          "the export may lack usage of purged workspaces. Invoice them from an earlier export or a backup, and add --skip-purged to export the others");
    } else if (lacksPurged) {
      err().println("purged workspaces are left out");
    }
    if (only == null) {
      return all;
    }
    Set<String> listed = Set.copyOf(all);
    return only.stream().filter(workspace -> !lacksPurged || listed.contains(workspace)).toList();
  }

  /** Only the ends of those periods are known, so any that ended later may have held --at. */
  private void notePurged(JsonNode page) {
    for (JsonNode span : page.path("purged_periods")) {
      Instant from = Instant.parse(span.path("ended_from").asText());
      Instant through = Instant.parse(span.path("ended_through").asText());
      lacksPurged |=
          endedBetween.isEmpty()
              ? through.isAfter(Objects.requireNonNullElseGet(at, Instant::now))
              : from.isBefore(endedBetween.getLast()) && !through.isBefore(endedBetween.getFirst());
    }
  }

  /** A deleted workspace's last period must still be invoiced. */
  private List<String> withDeleted(Api api) throws IOException {
    List<JsonNode> all =
        Api.unless(
            () -> api.getAll("/v1/workspaces?include_deleted=true", "workspaces", this::notePurged),
            "invalid");
    // A node of 0.5.0 refuses that, and its cluster can have deleted none.
    return all == null
        ? WorkspaceCommands.Workspaces.list(api)
        : all.stream().map(JsonNode::asText).distinct().toList();
  }

  private List<UsageRow> inWindow(Api api, SetAside setAside) throws IOException {
    UsageWindow window =
        new UsageWindow(
            endedBetween.getFirst().toEpochMilli(),
            endedBetween.getLast().toEpochMilli(),
            Objects.requireNonNullElse(name, ""),
            periods.stream().map(LimitRow::parsePeriod).collect(Collectors.toSet()));
    requirePassed(api, endedBetween.getLast());
    List<String> workspaces = workspaces(api);
    Map<String, List<UsageRow>> read = readWindows(api, workspaces, window, setAside);
    if (name != null && read.isEmpty() && onlyFile == null) {
      throw new IOException("--name: no workspace has a limit named " + name);
    }
    List<UsageRow> rows = rows(read);
    keepFinal(rows, setAside);
    err().println("rows: " + TextTable.grouped(rows.size()));
    return rows;
  }

  /** Sets aside the workspaces with a limit that no longer reaches back to the window. */
  private Map<String, List<UsageRow>> readWindows(
      Api api, List<String> workspaces, UsageWindow window, SetAside setAside) throws IOException {
    UsageReads reads = new UsageReads(api, workspaces, queryOf(window));
    String advice =
        at == null
            ? "; --name and --period pick the limits to bill"
            : "; --name picks the limits to export";
    return Bulk.readEach(
        workspaces,
        err(),
        workspace -> {
          try {
            return readWindow(reads, workspace);
          } catch (Api.Refusal refusal) {
            if (!refusal.is("invalid")) {
              throw refusal;
            }
            setAside.add(workspace, refusal.getMessage() + advice);
            return List.of();
          }
        });
  }

  /** Until then a limit can still be made whose first period ends in the window. */
  private static void requirePassed(Api api, Instant end) throws IOException {
    JsonNode asOf = api.get("/v1/workspaces?page_size=1").path("as_of");
    Instant now = asOf.isTextual() ? Instant.parse(asOf.asText()) : Instant.now();
    if (now.isBefore(end)) {
      throw new IOException(
          "the window has not ended: it ends at %s, and the time is %s".formatted(end, now));
    }
    if (now.isBefore(end.plus(CLOCK_SLACK))) {
      Api.pause(Duration.between(now, end.plus(CLOCK_SLACK)).toMillis());
    }
  }

  /** A workspace is exported whole or not at all, so that a later export can give just the rest. */
  private void keepFinal(List<UsageRow> rows, SetAside setAside) throws IOException {
    rows.stream()
        .filter(ExportCommand::isOpen)
        .forEach(row -> setAside.add(row.path("workspace").asText(), whyOpen(row)));
    setAside.saveOrFail(err());
    rows.removeIf(row -> setAside.has(row.path("workspace").asText()));
  }

  private static String whyOpen(UsageRow row) {
    String limit = row.path("name").asText();
    if (isOfADeletedLifetime(row)) {
      return limit
          + " is a deleted lifetime limit, and so never final; bill it from an export without --require-final, and add --skip-deleted-lifetime";
    }
    return row.path("period_end").isNull()
        ? limit + " is a lifetime limit, and so never final; --name picks the limits to bill"
        : "%s is not final yet: that takes its period's end, at %s, and its last hold's"
            .formatted(limit, row.path("period_end").asText());
  }

  private static String queryOf(UsageWindow window) {
    return "?include_deleted=true&ended_from=%s&ended_before=%s%s%s"
        .formatted(
            Instant.ofEpochMilli(window.fromMs()),
            Instant.ofEpochMilli(window.beforeMs()),
            window.name().isEmpty() ? "" : "&name=" + window.name(),
            window.kinds().isEmpty() ? "" : "&period=" + spelt(window.kinds()));
  }

  /** Null if the workspace has never had the limit that is asked for. */
  private static @Nullable List<UsageRow> readWindow(UsageReads reads, String workspace)
      throws IOException {
    return Api.unless(() -> reads.of(workspace), "no_limit");
  }

  private static String spelt(Set<PeriodKind> kinds) {
    return kinds.stream()
        .map(kind -> kind.name().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(","));
  }

  private List<UsageRow> atOneTime(Api api, SetAside setAside) throws IOException {
    List<String> workspaces = workspaces(api);
    UsageReads reads =
        new UsageReads(api, workspaces, "?include_deleted=true" + (at == null ? "" : "&at=" + at));
    Map<String, List<UsageRow>> read =
        Bulk.readEach(workspaces, err(), workspace -> readAt(reads, workspace));
    if (at != null && at.isBefore(Instant.now())) {
      // A read at an instant leaves out the limits that no longer reach it, and a window does not.
      long atMs = at.toEpochMilli();
      var instant = new UsageWindow(atMs + 1, atMs + 2, Objects.requireNonNullElse(name, ""));
      readWindows(api, workspaces, instant, setAside);
      if (setAsideFile == null) {
        setAside.saveOrFail(err());
      }
    }
    if (read.isEmpty() && !workspaces.isEmpty()) {
      throw new IllegalArgumentException(
          "--at is in the future, or older than any limit's kept periods");
    }
    List<UsageRow> rows = rows(read);
    int selected = rows.size();
    if (skipDeletedLifetime) {
      rows.removeIf(ExportCommand::isOfADeletedLifetime);
    }
    int neverFinal = selected - rows.size();
    if (name != null
        && selected == 0
        && onlyFile == null
        && !isNameKnownSinceAt(api, workspaces, name)) {
      throw new IOException("--name: no workspace has usage under a limit named " + name);
    }
    if (requireFinal) {
      keepFinal(rows, setAside);
    }
    long open = rows.stream().filter(ExportCommand::isOpen).count();
    String summary =
        "rows: " + TextTable.grouped(rows.size()) + "; not final yet: " + TextTable.grouped(open);
    if (read.size() < workspaces.size()) {
      summary +=
          "; workspaces with no period kept for --at: "
              + TextTable.grouped(workspaces.size() - read.size());
    }
    if (neverFinal > 0) {
      summary += "; deleted lifetime limits left out: " + TextTable.grouped(neverFinal);
    }
    err().println(summary);
    return rows;
  }

  /** Tells limits that were made after {@code --at} from a mistyped name or a forgotten period. */
  private boolean isNameKnownSinceAt(Api api, List<String> workspaces, String limit)
      throws IOException {
    long nowMs = Instant.now().toEpochMilli();
    if (at == null || at.toEpochMilli() + 1 >= nowMs) {
      return false;
    }
    UsageWindow since = new UsageWindow(at.toEpochMilli() + 1, nowMs, limit);
    UsageReads reads = new UsageReads(api, workspaces, queryOf(since));
    return !Bulk.readEach(workspaces, err(), each -> readWindow(reads, each)).isEmpty();
  }

  /** Null if none of its limits reaches back that far, as with rate limits. */
  private static @Nullable List<UsageRow> readAt(UsageReads reads, String workspace)
      throws IOException {
    return Api.unless(() -> reads.of(workspace), "invalid");
  }

  private List<UsageRow> rows(Map<String, List<UsageRow>> byWorkspace) {
    return byWorkspace.values().stream()
        .flatMap(List::stream)
        .filter(row -> name == null || row.path("name").asText().equals(name))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static boolean isOfADeletedLifetime(UsageRow row) {
    return row.path("deleted").asBoolean() && row.path("period_end").isNull();
  }

  private static boolean isOpen(UsageRow row) {
    return !row.path("final").asBoolean();
  }

  @Override
  void show(JsonNode answer, PrintWriter out) throws IOException {
    CsvExport.write(CsvExport.USAGE_COLUMNS, exported, UsageRow::path, out);
  }

  @Override
  void showJson(JsonNode answer, PrintWriter out) throws IOException {
    ObjectNode all = Api.body();
    all.putArray("usage").addAll(exported.stream().map(UsageRow::toJson).toList());
    super.showJson(all, out);
  }
}
