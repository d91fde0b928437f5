package io.tallyhall.simulation.watch;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.range.RangeMachine;
import io.tallyhall.range.RangeMachine.Balance;
import io.tallyhall.replication.PartyRows;
import io.tallyhall.replication.Replica;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.simulation.world.FaultPoint;
import io.tallyhall.simulation.world.Machine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range's machine that counts its steps, carries the count in its images, and reports them. */
final class WatchedRange implements StateMachine {
  /** Encoding the whole state is costly, so only some steps compare it. */
  private static final int STEPS_PER_FULL_COMPARISON = 16;

  private final ReplicaWatch watch;
  private final Machine host;
  private final RangeMachine range;

  /** Names the range by its descent, which every replica works out alike. */
  private final String lineage;

  private int steps;

  WatchedRange(ReplicaWatch watch, Machine host, StateMachine range, String lineage, int steps) {
    this.watch = watch;
    this.host = host;
    this.range = (RangeMachine) range;
    this.lineage = lineage;
    this.steps = steps;
    watch.prepare(this.range.ledger().state());
  }

  @Override
  public void apply(byte[] command, @Nullable Object proposal) {
    int[] commands = {0};
    range.apply(command, proposal, () -> meetAnyBug(commands[0]++));
    watch.noteTime(range.ledger().state().timeMs());
    watch.noteAllowances(range.ledger().state());
    if (proposal != null && range.hasPendingClaims()) {
      host.reached(FaultPoint.PENDING_CLAIM);
    }
    if (step(Arrays.hashCode(command))) {
      watch.checkConservation();
    }
  }

  @Override
  public void preview(byte[] command) {
    range.preview(command);
  }

  @Override
  public List<StateMachine> split(List<Bounds> bounds) {
    List<WatchedRange> children = new ArrayList<>();
    for (StateMachine child : range.split(bounds)) {
      String name = lineage + "/" + steps + "." + children.size();
      children.add(new WatchedRange(watch, host, child, name, 0));
    }
    meetAnyBug(0);
    children.forEach(child -> child.step(0));
    step(bounds.hashCode());
    watch.checkConservation();
    host.reached(FaultPoint.SPLIT);
    return List.copyOf(children);
  }

  @Override
  public boolean mayAbsorb(StateMachine right) {
    return range.mayAbsorb(right);
  }

  @Override
  public boolean rehearsesMerge(Bounds right, Iterator<byte[]> image) {
    image.next();
    return range.rehearsesMerge(right, image);
  }

  @Override
  public void absorb(Bounds right, Iterator<byte[]> image) {
    ByteReader label = new ByteReader(image.next());
    range.absorb(right, image);
    meetAnyBug(0);
    if (step(right.hashCode())) {
      watch.absorbed(host, label.string(), (int) label.varint());
      watch.checkConservation();
      watch.world.reached(
          right.first().equals(right.first().firstOfWorkspace())
              ? "ranges merged"
              : "a home absorbed a slice");
    }
    host.reached(FaultPoint.MERGE);
  }

  @Override
  public boolean mayLogSplit() {
    boolean drained = range.mayLogSplit();
    if (!drained) {
      watch.world.reached("a split waited for claims");
    }
    return drained;
  }

  @Override
  public Image freeze() {
    host.reached(FaultPoint.CHECKPOINT);
    byte[] label = new ByteWriter().string(lineage).varint(steps).toArray();
    Image image = range.freeze();
    return pieces -> {
      pieces.accept(label);
      image.encode(pieces);
    };
  }

  @Override
  public long heapBytes() {
    return range.heapBytes();
  }

  @Override
  public long heapBytesOf(Position position) {
    return range.heapBytesOf(position);
  }

  @Override
  public long reservedBytes() {
    return range.reservedBytes();
  }

  @Override
  public PartyRows rowsOf(Position position) {
    return range.rowsOf(position);
  }

  @Override
  public long copyBytes(Position position) {
    return range.copyBytes(position);
  }

  @Override
  public StateMachine unwrapped() {
    return range;
  }

  @Override
  public void lead(Replica replica) {
    range.lead(replica);
  }

  @Override
  public void follow() {
    range.follow();
  }

  private void meetAnyBug(int command) {
    host.release().commandApplied(host, lineage, steps, command, watch.isNew(lineage, steps));
  }

  private boolean step(int inputDigest) {
    List<Balance> balances = range.balances();
    int[] digest = {31 * inputDigest + balances.hashCode()};
    if (steps % STEPS_PER_FULL_COMPARISON == 0) {
      range.freeze().encode(piece -> digest[0] = 31 * digest[0] + Arrays.hashCode(piece));
    }
    boolean first = watch.stepped(host, lineage, steps++, digest[0]);
    if (first) {
      watch.account(host, lineage, balances, range.openHolds());
      watch.noteFences(lineage, range.ledger().state());
    }
    return first;
  }
}
