package io.tallyhall.range;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.command.Command.Restore;
import io.tallyhall.ledger.command.Outcome;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.rules.ReadableRecords;
import io.tallyhall.range.periods.NodeCalendar;
import io.tallyhall.restore.ImageMerger;
import io.tallyhall.restore.MergeInput;
import io.tallyhall.restore.WorkLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Backs a rig up and restores it into a new one, with no logs, as the command line would. */
final class RiggedRestore {
  private RiggedRestore() {}

  /** The old rig's ranges must be in the order of their bounds. */
  static void restore(Rig old, Rig fresh, RestoreItem... more) {
    fresh.skipTo(old.millis());
    fresh.forgottenThroughMs = old.forgottenThroughMs;
    List<RestoreItem> items = itemsOf(old);
    items.addAll(List.of(more));
    log(fresh, Restore.Step.BEGIN, List.of());
    for (int from = 0; from < items.size(); from += 8) {
      log(fresh, Restore.Step.LOAD, items.subList(from, Math.min(from + 8, items.size())));
    }
    var ledger = ((RangeMachine) fresh.ranges.getFirst().machine).ledger();
    var readable =
        new ReadableRecords(ledger.state().accounts(), Bounds.ALL, ledger.state().timeMs());
    old.stored.forEach(
        (key, it) -> {
          if (readable.has(key.workspace(), it.endedAtMs(), new ByteReader(it.payload()))) {
            fresh.stored.merge(
                key, it, (one, two) -> one.endedAtMs() > two.endedAtMs() ? one : two);
          }
        });
    log(fresh, Restore.Step.FINISH, List.of());
  }

  private static List<RestoreItem> itemsOf(Rig old) {
    var merger =
        new ImageMerger(
            new MergeInput(
                new WorkLog(List.of(), key -> key),
                List.of(),
                List.of(),
                old.forgottenThroughMs,
                old.millis(),
                new NodeCalendar(old.zones)::periodWithin,
                0,
                List.of(),
                old.millis(),
                Map.of()),
            Map.of());
    old.ranges.stream()
        .filter(range -> range.bounds.contains(PlanChange.POSITION))
        .forEach(range -> merger.addPlans(range.bounds, Rig.imageOf(range.machine)));
    List<RestoreItem> items = new ArrayList<>();
    for (Rig.Range range : old.ranges) {
      merger.noteCurrent(range.bounds);
      items.addAll(merger.add(range.bounds, Rig.imageOf(range.machine), range.bounds));
    }
    assertThat(merger.report().failures()).isEmpty();
    return items;
  }

  private static void log(Rig rig, Restore.Step step, List<RestoreItem> items) {
    List<Outcome> outcomes = new ArrayList<>();
    requireNonNull(rig.service.termAt(Position.MIN))
        .pipeline()
        .submit(new Restore(Bounds.ALL, 1, rig.millis(), step, items), outcomes::add);
    for (int steps = 0; outcomes.isEmpty() && steps < 100; steps++) {
      rig.step();
    }
    assertThat(outcomes).containsExactly(Outcome.Plain.DONE);
  }
}
