package io.tallyhall.cli.billing;

import java.util.List;
import java.util.stream.Collectors;

/** Says how many rows of a file are wrong, and what is wrong with the first few. */
public final class BadRows {
  private static final int SHOWN = 10;

  private BadRows() {}

  public static IllegalArgumentException of(String outcome, List<String> problems) {
    String heading = outcome + "; bad rows: " + problems.size() + "\n  ";
    return new IllegalArgumentException(
        problems.stream().limit(SHOWN).collect(Collectors.joining("\n  ", heading, "")));
  }
}
