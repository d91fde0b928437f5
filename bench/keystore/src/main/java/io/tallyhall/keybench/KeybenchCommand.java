package io.tallyhall.keybench;

import picocli.CommandLine.Command;

@Command(
    name = "keybench",
    description = "Measures the key record store alone.",
    subcommands = {
      DayCommand.class,
      SoakCommand.class,
      FillCommand.class,
      CopyCommand.class,
      HistoryCommand.class,
      TrafficCommand.class
    })
public final class KeybenchCommand {}
