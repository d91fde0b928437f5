package io.tallyhall.restore;

import io.tallyhall.ledger.limits.Limit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How many of one name's logged PUTs and DELETEs an image has. A line's version says so. Without
 * one, the last that it has must leave the limit as the image has it, and they cannot be more than
 * the image's version allows.
 *
 * @param isSure false if another count fits too, and gives another history
 */
record BackupCutoff(int count, boolean isSure) {
  /**
   * One name in an image.
   *
   * @param grants how many of its versions are known to be grants
   * @param hasSettings whether a change of the whole workspace may have changed it
   * @param hasAllBeforeMs by the log's clock, since it has a change of the workspace from then
   */
  record Imaged(
      @Nullable Limit live,
      long version,
      long grants,
      long timeMs,
      boolean hasSettings,
      long hasAllBeforeMs) {}

  private record Candidate(int count, long clockErrorMs, boolean explainsVersion) {}

  /** The lines must be in the order in which they were made. */
  static BackupCutoff of(List<TimedChange> lines, Imaged image) {
    int least = 0;
    int most = lines.size();
    for (int i = 0; i < lines.size(); i++) {
      TimedChange each = lines.get(i);
      boolean versioned = each.version() > 0;
      if (versioned
          ? each.version() <= image.version
          : each.throughMs()
              < Math.max(image.timeMs - MissingChanges.WRONG_CLOCK_MS, image.hasAllBeforeMs)) {
        least = i + 1;
      } else if (versioned || each.fromMs() - MissingChanges.WRONG_CLOCK_MS > image.timeMs) {
        most = Math.min(most, i);
      }
    }
    return least >= most
        ? new BackupCutoff(most, least == most)
        : between(lines, image, least, most);
  }

  private static BackupCutoff between(List<TimedChange> lines, Imaged image, int least, int most) {
    List<Candidate> fitting = new ArrayList<>();
    long versions = image.grants;
    Integer undone = null;
    for (int count = 0; count <= most; count++) {
      ChangeLine last = count == 0 ? null : lines.get(count - 1).line();
      if (last != null && (count == 1 || !last.endsAs(lines.get(count - 2).line()))) {
        versions++;
      }
      if (count < least || versions > image.version) {
        continue;
      }
      long errorMs = clockErrorOf(lines, count, image.timeMs);
      if (last == null
          || last.leaves(image.live)
          || lines.get(count - 1).throughMs() < image.hasAllBeforeMs) {
        fitting.add(new Candidate(count, errorMs, versions == image.version));
      } else if (image.hasSettings && versions < image.version && errorMs == 0) {
        undone = count;
      }
    }
    if (undone != null && fitting.stream().allMatch(it -> it.clockErrorMs > 0)) {
      // Either the log's clock is wrong, or a plan has changed the limit again.
      return new BackupCutoff(undone, false);
    }
    if (fitting.isEmpty()) {
      long earlier =
          lines.subList(least, most).stream().filter(it -> it.atMs() < image.timeMs).count();
      return new BackupCutoff(least + (int) earlier, false);
    }
    Comparator<Candidate> byClock = Comparator.comparingLong(Candidate::clockErrorMs);
    Candidate best = fitting.reversed().stream().min(byClock).orElseThrow();
    boolean allAlike =
        lines.subList(fitting.getFirst().count, fitting.getLast().count).stream()
            .allMatch(each -> each.line().leaves(image.live));
    boolean aloneOnTime = fitting.stream().filter(it -> it.clockErrorMs == 0).count() == 1;
    return new BackupCutoff(best.count, allAlike || (aloneOnTime && best.explainsVersion));
  }

  /** How far the log's times must be off, if the image has that many lines. */
  private static long clockErrorOf(List<TimedChange> lines, int count, long imageMs) {
    long aheadMs = count == 0 ? 0 : lines.get(count - 1).fromMs() - imageMs;
    long behindMs = count == lines.size() ? 0 : imageMs - lines.get(count).throughMs();
    return Math.max(0, Math.max(aheadMs, behindMs));
  }
}
