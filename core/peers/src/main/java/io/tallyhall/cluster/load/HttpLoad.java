package io.tallyhall.cluster.load;

import java.util.Collection;
import java.util.function.Predicate;

/**
 * The I/O threads of a node that HTTP callers use. Such callers may call any node, so they are the
 * one load that a node can give away without moving a range. See journal/http-at-scale.md.
 */
public interface HttpLoad {
  HttpLoad NONE =
      new HttpLoad() {
        @Override
        public double ioShare() {
          return 0;
        }

        @Override
        public void compared(Standing standing) {}
      };

  /** How a node would serve an HTTP caller, beside most of the others that it knows. */
  enum Standing {
    AS_WELL,
    /** It would serve as well with fewer callers. */
    FULLER,
    /** It is kept from running, which delays every caller however few it has. */
    LESS_STEADY;

    /** Threads that are occupied for less delay nobody. */
    private static final double ROOMY_SHARE = 0.5;

    /** More than one caller's part of a usual load, so that callers settle. */
    private static final double FULLER_BY = 0.15;

    static Standing of(Load own, Collection<Load> others) {
      if (holdsForMost(others, own::isClearlyLessSteadyThan)) {
        return LESS_STEADY;
      }
      return own.ioShare() > ROOMY_SHARE
              && holdsForMost(others, other -> own.ioShare() > other.ioShare() + FULLER_BY)
          ? FULLER
          : AS_WELL;
    }

    private static boolean holdsForMost(Collection<Load> others, Predicate<Load> isBetter) {
      return 2 * others.stream().filter(Load::open).filter(isBetter).count() > others.size();
    }
  }

  /** See {@link Load#ioShare}. */
  double ioShare();

  /** A few times a second, while that share is above 0. */
  void compared(Standing standing);
}
