package io.tallyhall.replication;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state of one replica. Every method runs on the decision thread. */
public interface StateMachine {
  /** The state at one instant, which another thread may encode once, while the replica goes on. */
  interface Image {
    /**
     * Emits pieces, each of which is buffered whole, to be given to {@link Factory#restore} in
     * order.
     */
    void encode(Consumer<byte[]> pieces);
  }

  /** Makes the machines of one kind of group. Safe to call from any thread. */
  interface Factory {
    StateMachine empty(Bounds bounds);

    StateMachine restore(Bounds bounds, Iterator<byte[]> pieces);

    /**
     * Rises whenever a machine takes data that a later start might read differently, so that a
     * checkpoint should replace it. Only for the decision thread.
     */
    default long oldDataRead() {
      return 0;
    }

    /**
     * For one worker that applies entries a second time. Its machines put no records, and share
     * nothing with the node.
     */
    default Factory aside() {
      return this;
    }
  }

  /**
   * Applies the next committed command.
   *
   * @param proposal what was given to {@link Replica#propose}, if that was here and since {@link
   *     #lead}; otherwise null
   */
  void apply(byte[] command, @Nullable Object proposal);

  /**
   * Shows a command when it is logged, and again at start-up. It may never be applied, so this must
   * change no state.
   */
  default void preview(byte[] command) {}

  /**
   * Precedes each entry that follows a possible loss of commands. The entry that brings the news
   * says how long before the next command they were made, at least.
   */
  default void markLoss(OptionalLong millisSince) {}

  /**
   * Applies a split: keeps what lies before the first child and hands over the rest. Each child's
   * first position has a {@code keyLow} of 0. On a leader, the children's {@link #lead} is called
   * in the same turn.
   */
  List<StateMachine> split(List<Bounds> children);

  /** Whether {@link #absorb} can take the state of the range that follows this one. */
  default boolean mayAbsorb(StateMachine right) {
    return false;
  }

  /**
   * Whether {@link #absorb} gets through on a copy. Once a merge is logged, a bug in it stops both
   * ranges.
   */
  default boolean rehearsesMerge(Bounds right, Iterator<byte[]> image) {
    return true;
  }

  /**
   * Applies a merge: takes in the image of the range that follows. This replica does not lead
   * meanwhile.
   */
  default void absorb(Bounds right, Iterator<byte[]> image) {
    throw new AssertionError("this machine absorbs no other");
  }

  /** Asked on the leader just before it logs a split or a seal. False puts that off. */
  default boolean mayLogSplit() {
    return true;
  }

  /** Called just before {@link #split} if version 1 logged the split. */
  default void prepareVersion1Split(List<Bounds> children) {}

  /**
   * True once after this machine, or one that it was split from, has applied the end of a restore.
   * From then on it relies on records that no entry holds.
   */
  default boolean takeEndOfRestore() {
    return false;
  }

  /** Takes well under a millisecond, however large the state. */
  Image freeze();

  /** An estimate of the heap that callers have made this state take. Asked in most turns. */
  default long heapBytes() {
    return 0;
  }

  /** The part of {@link #heapBytes} that is of the position's workspace. */
  default long heapBytesOf(Position position) {
    return 0;
  }

  /** The heap beyond {@link #heapBytes} that calls which are never refused may yet take. */
  default long reservedBytes() {
    return 0;
  }

  /** The rows that the position's workspace has here. */
  default PartyRows rowsOf(Position position) {
    return PartyRows.NONE;
  }

  /** What each child would be given of the position's workspace, however a split cuts it. */
  default long copyBytes(Position position) {
    return 0;
  }

  /**
   * Applying an entry has thrown. Nothing that the entry has done may leave this machine, and only
   * {@link #follow} comes after this. Returns the workspace whose command it was, or "".
   */
  default String spoil() {
    return "";
  }

  /** The machine itself, if this only wraps one. */
  default StateMachine unwrapped() {
    return this;
  }

  /** This replica leads, and has applied everything from earlier terms. */
  void lead(Replica replica);

  /** Ends {@link #lead}, also when the replica is dropped. Unapplied proposals may yet commit. */
  void follow();
}
