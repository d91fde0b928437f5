package io.tallyhall.range.leader;

import io.tallyhall.platform.Faults;
import io.tallyhall.platform.Timers;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows whose code the decision thread is running, so that work which is put off runs under the
 * same {@link TermGuard}.
 */
public final class Containment {
  final Faults faults;
  final Timers timers;
  private final OpenCalls calls = new OpenCalls();

  @Nullable TermGuard guard;
  @Nullable RangeAttempt call;
  long contained;

  public Containment(Faults faults, Timers timers) {
    this.faults = faults;
    this.timers = timers;
  }

  public OpenCalls calls() {
    return calls;
  }

  /** How many exceptions of this node's leaders it has outlived. */
  public long contained() {
    return contained;
  }

  /** For later work of the present leader. */
  public Runnable forLeader(Runnable task) {
    TermGuard owner = guard;
    return owner == null ? task : () -> owner.run(task);
  }

  /** Runs later work of the present call, or of the present leader if there is no call. */
  public Consumer<Runnable> forCall() {
    TermGuard owner = guard;
    RangeAttempt attempt = call;
    return owner == null ? Runnable::run : task -> owner.run(attempt, task);
  }
}
