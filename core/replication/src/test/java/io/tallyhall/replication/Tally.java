package io.tallyhall.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.platform.Network;
import io.tallyhall.storage.KeyRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** A toy machine: the set of keys that were added, each of which also gets a record. */
final class Tally implements StateMachine {
  /** Key {@code n} lies at the first position of workspace {@code n}. */
  static Position position(long key) {
    return new Position(key, 0, 0);
  }

  /** What became of one proposal. */
  static final class Outcome {
    boolean added;
    boolean moved;
  }

  /** Stand for a key where a release throws at these. */
  static final long AT_A_SPLIT = -1;

  static final long AT_A_MERGE = -2;

  /** Of an image that has the key {@link #UNREADABLE}. */
  static final long AT_A_RESTORE = -3;

  static final long UNREADABLE = 777;

  static final long HEAP_BYTES_PER_KEY = 10_000;

  /** From this key on, each makes a piece of the image larger than any frame may be. */
  static final long FIRST_HUGE_KEY = 1L << 40;

  /** What a faulty release throws, once it has half applied the command. */
  static final class Poisoned extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** A faulty release throws at the keys that {@code poison} picks. */
  record Maker(@Nullable KeyRecords records, LongPredicate poison) implements Factory {
    @Override
    public Factory aside() {
      return new Maker(null, poison);
    }

    @Override
    public StateMachine empty(Bounds bounds) {
      return new Tally(bounds, this, new TreeSet<>());
    }

    @Override
    public StateMachine restore(Bounds bounds, Iterator<byte[]> pieces) {
      TreeSet<Long> keys = new TreeSet<>();
      pieces.forEachRemaining(piece -> keys.addAll(new ByteReader(piece).list(Tally::readKey)));
      Tally tally = new Tally(bounds, this, keys);
      if (keys.contains(UNREADABLE)) {
        tally.throwIfPoisoned(AT_A_RESTORE);
      }
      return tally;
    }
  }

  final NavigableSet<Long> keys;
  Bounds bounds;
  @Nullable Replica leading;
  private final Maker maker;

  private Tally(Bounds bounds, Maker maker, NavigableSet<Long> keys) {
    this.bounds = bounds;
    this.maker = maker;
    this.keys = keys;
  }

  boolean canAdd() {
    return leading != null && leading.canPropose();
  }

  Outcome add(long key) {
    return propose(new ByteWriter().varint(key).toArray());
  }

  /** The command is a key, and then any bytes. */
  Outcome propose(byte[] command) {
    Outcome outcome = new Outcome();
    requireNonNull(leading).propose(command, outcome);
    return outcome;
  }

  @Override
  public void apply(byte[] command, @Nullable Object proposal) {
    ByteReader in = new ByteReader(command);
    long key = in.varint();
    boolean owned = bounds.contains(position(key));
    if (owned) {
      assertThat(keys.add(key)).as("key %d is applied once", key).isTrue();
      throwIfPoisoned(key);
      if (maker.records != null) {
        maker.records.put(
            position(key), TestCluster.RECORD_TIME_MS, command, command.length - in.remaining());
      }
    }
    if (proposal instanceof Outcome outcome) {
      outcome.added = owned;
      outcome.moved = !owned;
    }
  }

  @Override
  public List<StateMachine> split(List<Bounds> children) {
    List<StateMachine> machines = new ArrayList<>();
    for (Bounds child : children) {
      TreeSet<Long> handed = new TreeSet<>(keys);
      handed.removeIf(key -> !child.contains(position(key)));
      keys.removeAll(handed);
      machines.add(new Tally(child, maker, handed));
    }
    bounds = new Bounds(bounds.first(), children.getFirst().first().previous());
    throwIfPoisoned(AT_A_SPLIT);
    return machines;
  }

  @Override
  public boolean mayAbsorb(StateMachine right) {
    return true;
  }

  @Override
  public void absorb(Bounds right, Iterator<byte[]> image) {
    keys.addAll(((Tally) maker.restore(right, image)).keys);
    bounds = new Bounds(bounds.first(), right.last());
    throwIfPoisoned(AT_A_MERGE);
  }

  private void throwIfPoisoned(long key) {
    if (maker.poison.test(key)) {
      throw new Poisoned();
    }
  }

  @Override
  public Image freeze() {
    List<Long> frozen = List.copyOf(keys);
    return pieces -> {
      for (List<Long> some : frozen.stream().gather(Gatherers.windowFixed(32)).toList()) {
        pieces.accept(new ByteWriter().list(some, Tally::writeKey).toArray());
      }
    };
  }

  @Override
  public long heapBytes() {
    return keys.size() * HEAP_BYTES_PER_KEY;
  }

  private static void writeKey(long key, ByteWriter out) {
    out.varint(key);
    if (key >= FIRST_HUGE_KEY) {
      out.bytes(ballast(key));
    }
  }

  private static long readKey(ByteReader in) {
    long key = in.varint();
    if (key >= FIRST_HUGE_KEY) {
      assertThat(Arrays.equals(in.bytes(), ballast(key))).isTrue();
    }
    return key;
  }

  private static byte[] ballast(long key) {
    byte[] bytes = new byte[Network.MAX_FRAME_BYTES + 1];
    new SplittableRandom(key).nextBytes(bytes);
    return bytes;
  }

  @Override
  public void lead(Replica replica) {
    assertThat(leading).isNull();
    leading = replica;
  }

  @Override
  public void follow() {
    assertThat(leading).isNotNull();
    leading = null;
  }
}
