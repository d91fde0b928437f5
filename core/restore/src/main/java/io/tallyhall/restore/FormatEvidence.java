package io.tallyhall.restore;

import io.tallyhall.ledger.state.LedgerState;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the images so far and the log say of the old cluster's formats. The calls of a lost home are
 * made again from the first, so there the time before any image matters too.
 */
final class FormatEvidence {
  private final List<LoggedChange.OfFormat> lines;

  /** By the last image of a range that had been used, or else by the log. */
  private int format;

  private long imageMs = Long.MAX_VALUE;

  FormatEvidence(List<LoggedChange> log) {
    lines = LoggedChange.only(LoggedChange.OfFormat.class, log).toList();
    format = lines.stream().mapToInt(LoggedChange.OfFormat::format).max().orElse(Formats.NEWEST);
  }

  Formats formats() {
    int first =
        lines.stream()
            .mapToInt(LoggedChange.OfFormat::format)
            .filter(it -> it >= 7)
            .map(it -> it - 1)
            .reduce(format, Math::min);
    var imaged = new LoggedChange.OfFormat(format, imageMs);
    return new Formats(
        first, first == format ? lines : Stream.concat(lines.stream(), Stream.of(imaged)).toList());
  }

  void note(LedgerState image) {
    if (image.timeMs() != 0) {
      format = image.format();
      imageMs = image.timeMs();
    }
  }

  /** No image says when its cluster took up its format, or whether it was founded with it. */
  boolean reachesBeforeTheImages() {
    return !lines.isEmpty();
  }
}
