package io.tallyhall.bench.run;

import io.tallyhall.audit.history.Finding;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.report.PartResult;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.DoubleFunction;
import org.jspecify.annotations.Nullable;

/** What was done to the cluster during a run, from any thread. */
public final class EventLog {
  /** An action that takes a while. */
  public interface Action {
    void run() throws IOException, InterruptedException;
  }

  final List<PartResult.PerformedEvent> done = new CopyOnWriteArrayList<>();

  /** Whatever makes the run incomplete. */
  final List<String> skipped = new CopyOnWriteArrayList<>();

  /** Wrong answers that an event has found by itself. */
  final List<Finding> findings = new CopyOnWriteArrayList<>();

  private final Generator generator;
  private final PrintStream out;

  EventLog(Generator generator, PrintStream out) {
    this.generator = generator;
    this.out = out;
  }

  /** An event that does no harm. Each of these three says whether its action succeeded. */
  boolean note(String what, Action action) {
    return perform(what, action, _ -> null);
  }

  /** A fault that lasts as long as its action. */
  boolean perform(String what, Action action) {
    return perform(what, action, tookS -> tookS);
  }

  /** A change whose harm is the stall at its start. */
  boolean performStalling(String what, double stallS, Action action) {
    return perform(what, action, _ -> stallS);
  }

  private boolean perform(String what, Action action, DoubleFunction<@Nullable Double> faultS) {
    double atS = generator.now() / 1e9;
    out.printf(Locale.ROOT, "%6.1f  -> %s%n", atS, what);
    try {
      action.run();
      double tookS = generator.now() / 1e9 - atS;
      done.add(new PartResult.PerformedEvent(atS, what, tookS, faultS.apply(tookS)));
      if (tookS >= 1) {
        out.printf(Locale.ROOT, "%6.1f  <- %s, after %.1f s%n", atS + tookS, what, tookS);
      }
      return true;
    } catch (IOException | InterruptedException | RuntimeException e) {
      skip(what + ": " + Objects.requireNonNullElse(e.getMessage(), "it did not end in time"));
      return false;
    }
  }

  public void skip(String why) {
    out.println("SKIPPED " + why);
    skipped.add(why);
  }
}
