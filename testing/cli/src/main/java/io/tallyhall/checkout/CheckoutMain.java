package io.tallyhall.checkout;

import io.tallyhall.cli.Main;
import io.tallyhall.keybench.KeybenchCommand;
import io.tallyhall.simulation.SimulateCommand;

/** The {@code tallyhall} command, with the subcommands that a release leaves out. */
public final class CheckoutMain {
  private CheckoutMain() {}

  public static void main(String[] arguments) {
    System.exit(Main.commandLine(KeybenchCommand.class, SimulateCommand.class).execute(arguments));
  }
}
