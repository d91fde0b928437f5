package io.tallyhall.api.bytes;

import java.lang.invoke.VarHandle;

/** Java has no prefetch, so the cache is warmed by loads, which the compiler must not remove. */
public final class Prefetch {
  private static final long UNLIKELY = 0x6a09e667f3bcc908L;

  private Prefetch() {}

  /** Makes the sum of some loads seem to matter. */
  public static void keep(long touched) {
    if (touched == UNLIKELY) {
      VarHandle.fullFence();
    }
  }
}
