package io.tallyhall.storage.records;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The live files' blocks that the disk has failed to read. Their records count as lost until a read
 * succeeds or an import replaces them. None of this is stored: the file is kept meanwhile, so after
 * a restart the first read finds out again.
 */
final class UnreadableBlocks {
  /** Each with the part of it that no import has replaced; the longest untried first. */
  private final SequencedMap<BadBlock, List<LostRecords>> lost = new LinkedHashMap<>();

  boolean isEmpty() {
    return lost.isEmpty();
  }

  Stream<LostRecords> losses() {
    return lost.values().stream().flatMap(List::stream);
  }

  boolean areIn(RecordFile file) {
    return blocksOf(file).findAny().isPresent();
  }

  Stream<Integer> blocksOf(RecordFile file) {
    return lost.keySet().stream().filter(bad -> bad.file().equals(file)).map(BadBlock::block);
  }

  /** False if it was known. */
  boolean add(BadBlock bad) {
    return lost.putIfAbsent(bad, List.of(bad.loss())) == null;
  }

  void remove(BadBlock bad) {
    lost.remove(bad);
  }

  void removeFiles(List<RecordFile> files) {
    lost.keySet().removeIf(bad -> files.contains(bad.file()));
  }

  /** Other files now have every record of the span. */
  void replaced(RecordSpan span) {
    lost.replaceAll(
        (_, losses) -> losses.stream().flatMap(loss -> loss.without(span).stream()).toList());
    for (BadBlock bad : List.copyOf(lost.keySet())) {
      if (lost.remove(bad, List.of())) {
        bad.file().badBlocks.add(bad.block());
      }
    }
  }

  /** Up to that many, each in its turn. */
  List<BadBlock> nextToTry(int most) {
    var next = lost.entrySet().stream().limit(most).map(Map.Entry::copyOf).toList();
    next.forEach(entry -> lost.putLast(entry.getKey(), entry.getValue()));
    return next.stream().map(Map.Entry::getKey).toList();
  }
}
