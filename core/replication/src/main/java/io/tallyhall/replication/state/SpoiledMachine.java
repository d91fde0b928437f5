package io.tallyhall.replication.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.replication.Replica;
import io.tallyhall.replication.StateMachine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of a machine that threw in the middle of an entry, so that nobody can reach that.
 *
 * @param heapBytes stays set aside for the state that will replace it
 */
record SpoiledMachine(long heapBytes) implements StateMachine {
  @Override
  public void apply(byte[] command, @Nullable Object proposal) {
    throw unusable();
  }

  @Override
  public List<StateMachine> split(List<Bounds> children) {
    throw unusable();
  }

  @Override
  public Image freeze() {
    throw unusable();
  }

  @Override
  public void lead(Replica replica) {
    throw unusable();
  }

  @Override
  public void follow() {}

  private static AssertionError unusable() {
    return new AssertionError("a half-applied state is of no use");
  }
}
