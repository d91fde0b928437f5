package io.tallyhall.bench.report;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How one group fared from one event until the next. A time is null if it never came.
 *
 * @param lastedS how long the fault itself lasted
 * @param normalAfterS from the event's start
 * @param normalAfterEndS from the fault's end
 * @param relapses slow seconds after it was back to normal
 * @param largestBacklog the most first-time requests that waited at once
 * @param drainedAfterEndS from the fault's end, until the backlog was of normal size
 * @param secondWave the largest backlog after that, or 0 if it stayed small
 */
public record Recovery(
    String event,
    double atS,
    double lastedS,
    double usualP99Ms,
    double worstSecondP99Ms,
    double maxMs,
    long undecided,
    @Nullable Double normalAfterS,
    @Nullable Double normalAfterEndS,
    int relapses,
    long largestBacklog,
    @Nullable Double drainedAfterEndS,
    long secondWave) {

  String describe() {
    return String.format(
        Locale.ROOT,
        "%s at %.1f s for %.1f s: worst second %s ms (usually %s), %s; backlog %,d, %s",
        event,
        atS,
        lastedS,
        Report.millis(worstSecondP99Ms),
        Report.millis(usualP99Ms),
        normalAfterS == null
            ? "NOT back to normal"
            : String.format(
                Locale.ROOT,
                "back to normal after %.1f s (%.1f s after its end), %d relapses",
                normalAfterS,
                normalAfterEndS,
                relapses),
        largestBacklog,
        drainedAfterEndS == null
            ? "NOT drained"
            : String.format(
                Locale.ROOT,
                "drained %.1f s after its end, %s",
                drainedAfterEndS,
                secondWave == 0 ? "no second wave" : "second wave of " + Report.count(secondWave)));
  }
}
