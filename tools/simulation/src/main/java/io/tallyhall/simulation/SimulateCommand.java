package io.tallyhall.simulation;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** The {@code simulate} command. */
@Command(name = "simulate", description = "Runs the cluster under seeded faults.")
public final class SimulateCommand implements Callable<Integer> {
  @Override
  public Integer call() {
    throw new UnsupportedOperationException("the simulation is not built yet");
  }
}
