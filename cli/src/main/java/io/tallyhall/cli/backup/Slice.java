package io.tallyhall.cli.backup;

import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.cli.backup.BackupManifest.Span;
import io.tallyhall.storage.records.RecordSpan;
import io.tallyhall.storage.records.RecordTally;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One span of one file of records. Files never change, so a run keeps or drops slices. */
record Slice(String file, long fileBytes, Span span) {
  /** What those chunks of the file have of {@code wanted}. */
  static List<Slice> of(
      String file, long fileBytes, List<byte[]> chunks, RecordSpan wanted, boolean proven) {
    return wanted.tally(chunks).stream()
        .map(each -> new Slice(file, fileBytes, new Span(each.span(), each.tally(), proven)))
        .toList();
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

  RecordSpan records() {
    return span.records();
  }

  RecordTally tally() {
    return span.tally();
  }

  /** The same records, or some of them, as a slice that no later proof counts. */
  Slice unproven(RecordSpan records) {
    return new Slice(file, fileBytes, new Span(records, span.tally(), false));
  }
}
