package io.tallyhall.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.CommandCodec;
import io.tallyhall.ledger.state.Claims;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.steps.Steps;
import java.util.Map;
import java.util.TreeMap;
import org.openjdk.jol.info.GraphLayout;
import org.openjdk.jol.info.GraphStats;

/**
 * Compares what a range counts with what it really holds, and what it charges with what it does.
 */
final class CostLaws {
  private static final long MOST_STEPS_OF_AN_ENTRY = Long.getLong("fuzzSteps", 20_000_000);

  /** Its empty tables, and the first rows of each, which come out of a replica's 16 KiB. */
  private static final long BYTES_OF_A_RANGE = 16 << 10;

  private static final long STEPS_OF_AN_ENTRY = 3_000_000;

  /** It goes through all of its limit's readable periods. */
  private static final long STEPS_OF_AN_OPEN = 25_000;

  private static final long STEPS_OF_A_LINE = 4_000;
  private static final long STEPS_OF_A_VISIT = 200;

  static {
    System.setProperty("jol.magicFieldOffset", "true");
    System.setProperty("jol.skipDynamicAttach", "true");
    System.setProperty("jol.skipHotspotSAAttach", "true");
  }

  private CostLaws() {}

  /** A command may do a bounded amount for each live limit. All else must have been charged. */
  static void apply(StateMachine follower, byte[] entry) {
    long steps = Steps.of(() -> follower.apply(entry, null));
    if (steps < STEPS_OF_AN_ENTRY) {
      return;
    }
    Map<String, Integer> kinds = kindsIn(entry);
    long commands = kinds.values().stream().mapToLong(it -> it).sum();
    LedgerState ledger = stateOf(follower);
    long[] lines = {1};
    ledger
        .accounts()
        .scan(Position.MIN, account -> (lines[0] += account.limitSet().live().size()) > 0);
    long visits =
        ledger.callAllowance().visits()
            + ledger.changeAllowance().visits()
            + ledger.reviewAllowance().visits();
    assertThat(steps)
        .as(
            () ->
                "steps of an entry with %d limits, %d visits and %s"
                    .formatted(lines[0], visits, kinds))
        .isLessThan(MOST_STEPS_OF_AN_ENTRY)
        .isLessThan(
            !ledger.usesFormat9()
                ? MOST_STEPS_OF_AN_ENTRY
                : STEPS_OF_AN_ENTRY
                    + kinds.getOrDefault("Open", 0) * STEPS_OF_AN_OPEN
                    + commands * lines[0] * STEPS_OF_A_LINE
                    + visits * STEPS_OF_A_VISIT);
  }

  /** Each claim counts as a command. */
  private static Map<String, Integer> kindsIn(byte[] entry) {
    ByteReader in = new ByteReader(entry);
    in.u8();
    in.varint();
    Map<String, Integer> kinds = new TreeMap<>();
    while (in.remaining() > 0) {
      Command command = CommandCodec.read(in);
      int count =
          switch (command) {
            case Command.Judge judge -> judge.claims().size();
            case Command.Copy copy -> copy.verdicts().size();
            default -> 1;
          };
      kinds.merge(command.getClass().getSimpleName(), count, Integer::sum);
    }
    return kinds;
  }

  /** A table's segment may be a seventh larger than it counts, and a cache adds a quarter. */
  static void assertHoldsWhatItCounts(Rig rig) {
    for (Rig.Range range : rig.ranges) {
      // The queues of claims keep their greatest length, which has a bound of its own.
      Object parts =
          stateOf(range.follower).parts().stream()
              .filter(part -> !(part instanceof Claims))
              .toList();
      assertThat(GraphStats.parseInstance(parts).totalSize())
          .as(
              () ->
                  "the heap that a range holds\n" + GraphLayout.parseInstance(parts).toFootprint())
          .isLessThan(BYTES_OF_A_RANGE + range.follower.heapBytes() * 5 / 4);
    }
  }

  /** Without unsent alerts, which have bounds of their own. */
  static long lastingBytes(Rig rig) {
    long[] bytes = {rig.usedBytes()};
    for (Rig.Range range : rig.ranges) {
      LedgerState ledger = stateOf(range.machine);
      bytes[0] -= ledger.partyAlerts().heapBytes();
      ledger
          .accounts()
          .scan(
              Position.MIN,
              account -> {
                bytes[0] -= (long) Alerts.ALERT_BYTES * account.alerts().unsent().size();
                return true;
              });
    }
    return bytes[0];
  }

  private static LedgerState stateOf(StateMachine machine) {
    return ((RangeMachine) machine).ledger().state();
  }
}
