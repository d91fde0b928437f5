package io.tallyhall.api;

import java.util.Locale;

/** Who has a counter of a limit's size. The order is part of the wire and disk formats. */
public enum Per {
  WORKSPACE,
  SUBJECT,
  MEMBER;

  /** As users write it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
