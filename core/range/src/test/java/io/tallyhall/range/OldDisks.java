package io.tallyhall.range;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.replication.StateMachine;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeSet;

/** All of a rig's ranges and records at one instant, from which some can go on after a vouch. */
final class OldDisks {
  private final Rig rig;
  private final Map<Bounds, List<byte[]>> images = new LinkedHashMap<>();
  private final List<HolderName> holders;
  private final Map<Position, Rig.Stored> records;

  OldDisks(Rig rig) {
    this.rig = rig;
    rig.ranges.forEach(range -> images.put(range.bounds, Rig.imageOf(range.machine)));
    holders = holdersOf(rig);
    records = new HashMap<>(rig.stored);
  }

  /** A vouch that loses nothing. */
  static void vouchFor(Rig.Range range) {
    range.changeLeader(true);
    range.machine.markLoss(OptionalLong.of(0));
    range.follower.markLoss(OptionalLong.of(0));
  }

  /**
   * That range goes back, with all that has split from it or merged with it since. So a later split
   * loses its children, and an absorbed range returns. Returns what has gone back.
   */
  Bounds putBack(Rig.Range chosen) {
    TreeSet<Position> cuts = cutsThatHaveLasted();
    Position first = requireNonNullElse(cuts.floor(chosen.bounds.first()), Position.MIN);
    Position next = cuts.higher(first);
    Position last = next == null ? Position.MAX : next.previous();
    var lost = new Bounds(first, last);
    List<Rig.Range> gone = rig.ranges.stream().filter(it -> lost.covers(it.bounds)).toList();
    gone.forEach(range -> range.machine.follow());
    rig.ranges.removeAll(gone);
    rig.stored.keySet().removeIf(lost::contains);
    records.forEach(
        (position, record) -> {
          if (lost.contains(position)) {
            rig.stored.put(position, record);
          }
        });
    images.keySet().stream()
        .filter(lost::covers)
        .forEach(bounds -> rig.new Range(bounds, marked(bounds), marked(bounds)));
    rig.ranges.sort(Comparator.comparing(range -> range.bounds.first()));
    return lost;
  }

  private TreeSet<Position> cutsThatHaveLasted() {
    TreeSet<Position> cuts = new TreeSet<>();
    holdersOf(rig).stream()
        .filter(holder -> holders.contains(holder) && !holder.equals(holder.home()))
        .forEach(holder -> cuts.add(holder.first()));
    return cuts;
  }

  private static List<HolderName> holdersOf(Rig rig) {
    return rig.ranges.stream()
        .map(range -> ((RangeMachine) range.machine).ledger().state().accounts())
        .flatMap(accounts -> accounts.sharingHash(Position.home(Rig.SHOP)).stream())
        .map(Account::holder)
        .toList();
  }

  private StateMachine marked(Bounds bounds) {
    StateMachine machine =
        rig.service.machines().restore(bounds, requireNonNull(images.get(bounds)).iterator());
    machine.markLoss(OptionalLong.of(0));
    return machine;
  }
}
