package io.tallyhall.replication.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.replication.Replica;
import io.tallyhall.replication.StateMachine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stands in for a machine that cannot be used, so that nobody can reach that. */
sealed interface StoppedMachine extends StateMachine {
  /**
   * For one that threw in the middle of an entry.
   *
   * @param heapBytes stays set aside for the state that will replace it
   */
  record Spoiled(long heapBytes) implements StoppedMachine {
    @Override
    public Image freeze() {
      throw unusable();
    }
  }

  /** Keeps an image that this release cannot read, for one that can. */
  record Unread(List<byte[]> image, Throwable cause) implements StoppedMachine {
    @Override
    public Image freeze() {
      return image::forEach;
    }
  }

  @Override
  default void apply(byte[] command, @Nullable Object proposal) {
    throw unusable();
  }

  @Override
  default List<StateMachine> split(List<Bounds> children) {
    throw unusable();
  }

  @Override
  default void lead(Replica replica) {
    throw unusable();
  }

  @Override
  default void follow() {}

  private static AssertionError unusable() {
    return new AssertionError("a stopped replica's state is of no use");
  }
}
