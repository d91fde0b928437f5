package io.tallyhall.bench.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.audit.history.Findings;
import io.tallyhall.audit.limits.WorkspaceEvidence;
import io.tallyhall.bench.json.StrictJson;
import io.tallyhall.bench.stats.CallKind;
import io.tallyhall.bench.stats.GroupStats;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * All that one generator process has to say: histograms and counts, its own findings, and its
 * evidence on the few limits that it shared with other parts. It holds no keys.
 *
 * @param clockOf the node whose time it kept; empty if it ran alone
 * @param clients sets of connections that its callers had
 * @param usage measured by the first part only
 */
public record PartResult(
    int format,
    Setting setting,
    int part,
    String clockOf,
    int nodes,
    int clients,
    NodeUsage usage,
    Map<String, GroupStats> groups,
    Map<String, List<Spread>> spreads,
    FeedFigures feed,
    List<PerformedEvent> events,
    List<String> skipped,
    Findings findings,
    List<WorkspaceEvidence> shared) {
  public static final int FORMAT = 5;

  private static final ObjectMapper JSON =
      StrictJson.MAPPER.copy().registerModule(PackedNumbers.module());

  /** What all parts of a run have in common, though a mistake can give them different starts. */
  public record Setting(
      String workload,
      List<String> changes,
      double scale,
      double durationS,
      double warmupS,
      int rehearsalS,
      long startedAtMs,
      int parts,
      boolean libraryResends,
      AuditSettings audit) {
    Setting startedAt(long epochMs) {
      return new Setting(
          workload,
          changes,
          scale,
          durationS,
          warmupS,
          rehearsalS,
          epochMs,
          parts,
          libraryResends,
          audit);
    }
  }

  /** A workspace's ranges, the nodes that lead them, and the nodes that have replicas of them. */
  public record Spread(int ranges, long leaders, long nodes) {}

  /**
   * @param faultS how long its harm lasted; null if the report should time no recovery from it
   */
  public record PerformedEvent(double atS, String what, double tookS, @Nullable Double faultS) {}

  public PartResult {
    if (format != FORMAT) {
      throw new IllegalArgumentException("a part has format " + format + ", not " + FORMAT);
    }
  }

  public static PartResult read(Path file) throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      return JSON.readValue(in, PartResult.class);
    } catch (IOException e) {
      throw new IOException(file + " is not a part that bench wrote: " + e, e);
    }
  }

  /** Calls of every kind that got no final answer before their deadline. */
  public long undecided() {
    return groups.values().stream()
        .flatMap(stats -> Stream.of(CallKind.values()).map(stats::total))
        .mapToLong(calls -> calls.waits.undecided())
        .sum();
  }

  public void write(Path file) throws IOException {
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      JSON.writeValue(out, this);
    }
  }
}
