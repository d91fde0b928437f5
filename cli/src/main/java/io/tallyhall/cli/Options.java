package io.tallyhall.cli;

/** Checks on the values of options. */
final class Options {
  /** Splits a list, which people often write with a space after each comma. */
  static final String COMMAS = "\\s*,\\s*";

  private Options() {}

  static void checkRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(option + " must be from " + min + " to " + max);
    }
  }
}
