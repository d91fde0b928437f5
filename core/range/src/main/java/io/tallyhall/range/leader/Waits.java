package io.tallyhall.range.leader;

/**
 * How long one leader waits for other ranges. Each wait has a fixed part, and grows by the
 * <i>exchanges</i> that it must outlast. An exchange is a message to another range, which logs it
 * and answers.
 */
public final class Waits {
  private static final long MS = 1_000_000;

  /** With quicker exchanges, a caller's resend finds what its last attempt began. */
  private static final long SLOW_EXCHANGE_NANOS = 200 * MS;

  /** Both ends confirm their time, one writes its log, and the messages travel. */
  private static final int ROUND_TRIPS_PER_EXCHANGE = 4;

  /** The other range's, and as long again for the messages. */
  private static final int COMMITS_PER_EXCHANGE = 2;

  /** At the round trip of 3 s that is promised, with some slack. */
  private static final long LONGEST_EXCHANGE_NANOS = 16_000 * MS;

  public enum Wait {
    /** A request without a claim in the log: for the budget to be gathered and counted. */
    PARKED(250, 4),
    /** A claim for its verdict, behind one batch of others. */
    VERDICT(500, 3),
    /** New admissions become no claims while a batch has been unanswered for longer. */
    CLAIM_BATCH(100, 2),
    /** A read or a change: for the census under way, and for its own. */
    CENSUS_READER(1_000, 3),
    /** A call that needs a plan: for the question under way, and for its own. */
    PLAN(1_000, 3),
    /** A change of the default plan, for all ranges. */
    DEFAULT_SPREAD(3_000, 8),

    /** The least time before a census is begun anew. */
    CENSUS_ROUND(1_000, 2),
    /** A split for the pending claims, at its first try. */
    SPLIT_DRAIN(100, 3),
    /** A budget stays gathered after it was gathered, and after it was last short. */
    STAY_GATHERED(1_000, 4),
    /** Censuses count a budget after a claim has named it. */
    CLAIM_REMEMBERED(2_000, 4);

    private final long nearNanos;
    private final int exchanges;

    Wait(long nearMs, int exchanges) {
      nearNanos = nearMs * MS;
      this.exchanges = exchanges;
    }
  }

  private long commitNanos;
  private long roundTripNanos;
  private final long[] lastExchangesNanos = new long[4];
  private int oldestExchange;

  /**
   * The second longest of the last four. One may only have met a pause or an election, and beside a
   * node that runs in bursts, every other one is quick.
   */
  private long exchangeNanos;

  public long nanos(Wait wait) {
    return nanos(wait, 0);
  }

  /** For what also depends on an exchange of that length between two other ranges. */
  public long nanos(Wait wait, long otherExchangeNanos) {
    return wait.nearNanos + wait.exchanges * slowestNanos(otherExchangeNanos);
  }

  /** With that many times its fixed part. */
  public long stretchedNanos(Wait wait, int times) {
    return nanos(wait) + (times - 1) * wait.nearNanos;
  }

  /**
   * Over slow links, an attempt may pass its caller's deadline. Its caller's resends could do no
   * better, and a late answer still counts.
   */
  public long deadlineNanos(long callersNanos, long otherExchangeNanos) {
    long exchange = slowestNanos(otherExchangeNanos);
    long overrun = exchange < SLOW_EXCHANGE_NANOS ? 0 : Wait.PARKED.exchanges * exchange;
    return callersNanos < Long.MAX_VALUE - overrun ? callersNanos + overrun : callersNanos;
  }

  /** How long an exchange takes. This range's own log shows first that links have turned slow. */
  public long exchangeNanos() {
    return Math.max(
        exchangeNanos,
        Math.max(COMMITS_PER_EXCHANGE * commitNanos, ROUND_TRIPS_PER_EXCHANGE * roundTripNanos));
  }

  /** How long this range's last entry took. */
  long commitNanos() {
    return commitNanos;
  }

  void noteCommit(long nanos) {
    commitNanos = nanos;
  }

  private long slowestNanos(long otherExchangeNanos) {
    return Math.min(Math.max(exchangeNanos(), otherExchangeNanos), LONGEST_EXCHANGE_NANOS);
  }

  /** A census, or a batch of claims, has been answered after that long. */
  public void noteExchange(long nanos) {
    lastExchangesNanos[oldestExchange] = nanos;
    oldestExchange = (oldestExchange + 1) % lastExchangesNanos.length;
    long longest = 0;
    exchangeNanos = 0;
    for (long each : lastExchangesNanos) {
      exchangeNanos = Math.max(exchangeNanos, Math.min(longest, each));
      longest = Math.max(longest, each);
    }
  }

  /** To this range's quorum, or 0 once that is quick. */
  void noteRoundTrip(long nanos) {
    roundTripNanos = nanos;
  }
}
