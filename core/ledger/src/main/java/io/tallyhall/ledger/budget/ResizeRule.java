package io.tallyhall.ledger.budget;

/** How a PUT changes a period that has begun. A logged one keeps the rule of its time. */
public enum ResizeRule {
  /** Of version 1: as {@link #CUT_STOPS}, except that a raise too may lower the cap. */
  ANY_CHANGE_CUTS,

  /** Before cluster format 6: a cut stops at what is used and held at its moment. */
  CUT_STOPS,

  /** A cut goes on falling as holds give budget back. */
  CUT_FALLS;

  /** The cap that the pool is to have with that size. */
  long aim(Pool pool, long size) {
    boolean cuts =
        switch (this) {
          case ANY_CHANGE_CUTS -> true;
          case CUT_STOPS -> size < pool.size();
          case CUT_FALLS -> size <= pool.size();
        };
    return Math.max(cuts ? 0 : pool.capOncePaid(), pool.capFor(size));
  }
}
