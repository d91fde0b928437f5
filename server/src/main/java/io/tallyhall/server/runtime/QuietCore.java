package io.tallyhall.server.runtime;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds a core that the devices' many interrupts leave alone, if this process may have it. It may
 * only while it does most of the cores' work outside the kernel, so no two processes take it.
 */
final class QuietCore {
  static final int NONE = -1;

  /** Each of these three must hold to begin, and a weaker form of it to go on. */
  private static final long MANY_INTERRUPTS_PER_LOOK = 2_000;

  private static final double QUIET_SHARE_OF_THE_MEAN = 0.2;
  private static final double OWN_SHARE_TO_BEGIN = 2 / 3.0;
  private static final double OWN_SHARE_TO_GO_ON = 0.5;

  private static final int USER_COLUMN = 1;
  private static final int NICE_COLUMN = 2;

  /** Counted from the end of the program's name. */
  private static final int OWN_USER_COLUMN = 12;

  private final BitSet cores;
  private Map<Integer, Long> interruptsBefore = Map.of();
  private long userTicksBefore;
  private long ownTicksBefore;
  private int chosen = NONE;

  QuietCore(BitSet cores) {
    this.cores = cores;
  }

  /** By the text of those files in /proc, about once a second. It gives none between two cores. */
  int by(String interruptsFile, String statFile, String ownStatFile) {
    Map<Integer, Long> interrupts = interruptsSinceLastLook(interruptsFile);
    double ownShare = ownShareSinceLastLook(statFile, ownStatFile);
    long all = interrupts.values().stream().mapToLong(Long::longValue).sum();
    boolean goesOn = chosen != NONE;
    int slack = goesOn ? 2 : 1;
    if (all < MANY_INTERRUPTS_PER_LOOK / slack
        || ownShare <= (goesOn ? OWN_SHARE_TO_GO_ON : OWN_SHARE_TO_BEGIN)) {
      chosen = NONE;
      return NONE;
    }
    double few = slack * QUIET_SHARE_OF_THE_MEAN * all / interrupts.size();
    chosen =
        interrupts.entrySet().stream()
            .filter(core -> core.getValue() <= few && (!goesOn || core.getKey() == chosen))
            .min(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(NONE);
    return chosen;
  }

  /** The first line names the cores that are online, and a device's line begins with a number. */
  private Map<Integer, Long> interruptsSinceLastLook(String file) {
    List<String[]> lines = file.lines().map(QuietCore::columns).toList();
    String[] names = lines.getFirst();
    Map<Integer, Long> now = new TreeMap<>();
    for (String[] line : lines) {
      for (int at = 0; at < names.length && line[0].matches("\\d+:"); at++) {
        now.merge(numberOf(names[at]), Long.parseLong(line[1 + at]), Long::sum);
      }
    }
    now.keySet().removeIf(core -> !cores.get(core));
    Map<Integer, Long> since = new TreeMap<>(interruptsBefore);
    since.keySet().retainAll(now.keySet());
    // The kernel counts in 32 bits.
    since.replaceAll(
        (core, before) -> Integer.toUnsignedLong((int) (now.getOrDefault(core, before) - before)));
    interruptsBefore = now;
    return since;
  }

  private double ownShareSinceLastLook(String stat, String ownStat) {
    long userTicks =
        stat.lines()
            .filter(line -> line.matches("cpu\\d.*"))
            .map(QuietCore::columns)
            .filter(line -> cores.get(numberOf(line[0])))
            .mapToLong(
                line -> Long.parseLong(line[USER_COLUMN]) + Long.parseLong(line[NICE_COLUMN]))
            .sum();
    long ownTicks =
        Long.parseLong(columns(ownStat.substring(ownStat.lastIndexOf(')')))[OWN_USER_COLUMN]);
    double share = (double) (ownTicks - ownTicksBefore) / Math.max(1, userTicks - userTicksBefore);
    userTicksBefore = userTicks;
    ownTicksBefore = ownTicks;
    return share;
  }

  private static String[] columns(String line) {
    return line.strip().split(" +", -1);
  }

  private static int numberOf(String core) {
    return Integer.parseInt(core.substring("cpu".length()));
  }
}
