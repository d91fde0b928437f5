package io.tallyhall.ledger.state;

import io.tallyhall.api.Answer;
import org.jspecify.annotations.Nullable;

/** Checks the {@code if_version} of a change. */
public final class Versions {
  private Versions() {}

  public static @Nullable Answer conflict(@Nullable Long wanted, long version) {
    return wanted == null || wanted == version
        ? null
        : new Answer.Conflict("if_version is " + wanted + ", but the version is " + version, null);
  }
}
