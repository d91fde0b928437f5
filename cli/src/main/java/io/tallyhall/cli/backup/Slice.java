package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.cli.backup.BackupManifest.Span;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.records.RecordSpan;
import io.tallyhall.storage.records.RecordTally;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One span of one file of records. Files never change, so a run keeps or drops slices. */
record Slice(String file, long fileBytes, Span span) {
  /** What those chunks of the file have of {@code wanted}. */
  static List<Slice> of(
      String file,
      long fileBytes,
      List<byte[]> chunks,
      RecordSpan wanted,
      boolean proven,
      boolean quick) {
    return wanted.tally(chunks).stream()
        .map(each -> new Slice(file, fileBytes, new Span(each.span(), each.tally(), proven, quick)))
        .toList();
  }

  /**
   * What the slices have within those spans, whose bounds must follow one another without a gap. A
   * file is read only if a slice of it is partly wanted.
   */
  static List<Slice> cut(List<Slice> slices, List<RecordSpan> wanted, BackupFolder folder)
      throws IOException {
    TreeMap<Position, RecordSpan> byLast = new TreeMap<>();
    wanted.forEach(span -> byLast.put(span.bounds().last(), span));
    Bounds all = new Bounds(wanted.getFirst().bounds().first(), wanted.getLast().bounds().last());
    List<Slice> within = new ArrayList<>();
    for (Slice slice : slices) {
      RecordSpan has = slice.records();
      List<RecordSpan> beside =
          byLast.tailMap(has.bounds().first()).values().stream()
              .takeWhile(span -> span.bounds().overlaps(has.bounds()))
              .toList();
      List<RecordSpan> shared = beside.stream().filter(has::overlaps).map(has::intersect).toList();
      if (all.covers(has.bounds())
          && beside.stream()
              .allMatch(
                  span -> span.fromMs() <= has.fromMs() && has.throughMs() <= span.throughMs())) {
        within.add(slice);
      } else if (!shared.isEmpty()) {
        List<byte[]> chunks = slice.read(folder);
        shared.forEach(span -> within.addAll(slice.within(span, chunks)));
      }
    }
    return within;
  }

  static List<Slice> of(RecordsFile file) {
    return file.spans().stream().map(span -> new Slice(file.file(), file.bytes(), span)).toList();
  }

  static List<RecordsFile> byFile(List<Slice> slices) {
    Map<String, List<Slice>> files = new LinkedHashMap<>();
    slices.forEach(slice -> files.computeIfAbsent(slice.file, _ -> new ArrayList<>()).add(slice));
    return files.values().stream().map(Slice::fileOf).toList();
  }

  private static RecordsFile fileOf(List<Slice> slices) {
    return new RecordsFile(
        slices.getFirst().file,
        slices.stream().mapToLong(slice -> slice.records().throughMs()).max().orElseThrow(),
        slices.getFirst().fileBytes,
        slices.stream().map(Slice::span).toList());
  }

  /** A run that meets damage checks every file, and copies again what it cannot read. */
  private List<byte[]> read(BackupFolder folder) throws IOException {
    try {
      return folder.read(file);
    } catch (DamagedException | InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      throw new DamagedException(file + " cannot be read: " + e.getMessage());
    }
  }

  RecordSpan records() {
    return span.records();
  }

  RecordTally tally() {
    return span.tally();
  }

  /** Counts anew what the chunks of its file have of that span. */
  List<Slice> within(RecordSpan wanted, List<byte[]> chunks) {
    return of(file, fileBytes, chunks, wanted, span.proven(), span.quick());
  }

  /** The same records, or some of them, as a slice that no later proof counts. */
  Slice unproven(RecordSpan records) {
    return new Slice(file, fileBytes, new Span(records, span.tally(), false, false));
  }
}
