package io.tallyhall.cluster.clock;

import io.tallyhall.platform.AgreedClock;
import io.tallyhall.platform.Clock;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time that most of a node's witnesses, itself included, agree on. It is kept as an offset from
 * the monotonic clock, so it runs on while there is no majority, and this machine's own time of day
 * is only one vote. A large change must be supported for longer than any sample lives, so that two
 * nodes that were wrong one after the other never add up to a majority.
 *
 * <p>When the machine's two clocks move apart, either its time of day was set or it slept while its
 * monotonic clock stood still. It cannot tell which, so the time is unknown until a peer is asked.
 *
 * <p>A pause that stops both clocks shows only when a peer's message seems to come from the future.
 * Until then the followers of this node's ranges refuse what it stamps.
 *
 * <p>Even a majority is not believed about a jump beyond the {@link JumpLimit}.
 */
public final class MajorityClock implements AgreedClock {
  static final long AGREEMENT_MILLIS = 500;
  static final long SAMPLE_LIFE_MILLIS = 3_000;
  static final long JUMP_DELAY_MILLIS = 5_000;
  private static final long MAX_ROUND_TRIP_MILLIS = 500;

  /** How far the machine's two clocks may move apart before the time is in doubt. */
  private static final long SLIP_MILLIS = 100;

  /** This near the median, the machine's own clock is better than a noisy sample. */
  private static final long OWN_CLOCK_MILLIS = 50;

  private static final Logger LOG = LoggerFactory.getLogger(MajorityClock.class);

  /** {@code trusted}: that node's own clock shows the time that it has agreed on. */
  private record Sample(long offset, long takenMillis, boolean trusted) {}

  private final Clock clock;
  private final Map<Long, Sample> samples = new HashMap<>();
  private boolean known;
  private long offset;
  private long ownOffset;
  private long leaps;
  private long highestOffset = JumpLimit.NEVER_KNOWN;
  private JumpLimit jumpLimit = JumpLimit.NONE;
  private long peersStampMillis;
  private boolean refusingJump;
  private boolean unchecked;
  private boolean canBeOutvoted;
  private long nextPeerDoubtMillis = Long.MIN_VALUE;
  private long doubtedAtMillis = Long.MIN_VALUE;
  private Runnable doubted = () -> {};
  private boolean ownClockWrong;
  private @Nullable Sample proposedJump;

  public MajorityClock(Clock clock) {
    this.clock = clock;
    this.ownOffset = clock.wallMillis() - clock.monotonicMillis();
  }

  @Override
  public boolean isKnown() {
    noticeSleep();
    checkAgainstFirstStamp();
    return known;
  }

  @Override
  public long millis() {
    return offset + clock.monotonicMillis();
  }

  /** How often the time has been put forward by more than agreeing clocks differ. */
  public long leaps() {
    return leaps;
  }

  /** The listener runs when a known time is put in doubt, and should arrange fresh samples. */
  public void onDoubt(Runnable listener) {
    doubted = listener;
  }

  public void limitJumps(JumpLimit limit) {
    jumpLimit = limit;
  }

  /** The latest time in any range here or on a peer; 0 while none has been used. */
  public long latestStampMillis() {
    return Math.max(peersStampMillis, jumpLimit.localStampMillis().getAsLong());
  }

  /** Gives a node without data of its own something to judge a jump by. */
  public void hearStamp(long stampMillis) {
    peersStampMillis = Math.max(peersStampMillis, stampMillis);
  }

  /** Notes the time of day at which a peer that trusts its own clock sent a message. */
  public void hearTrustedTime(long wallMillis) {
    long now = clock.monotonicMillis();
    boolean fromTheFuture = isKnown() && wallMillis - millis() > AGREEMENT_MILLIS;
    // A doubt would restart a jump's delay, for good if a fellow sleeper always answers first.
    if (fromTheFuture && canBeOutvoted && proposedJump == null && now >= nextPeerDoubtMillis) {
      // A peer that stays wrong must not keep the time in doubt.
      nextPeerDoubtMillis = now + SAMPLE_LIFE_MILLIS;
      doubt(now);
    }
  }

  /** Whether this machine's own clock shows the agreed time. */
  public boolean trustsOwnClock() {
    return isKnown() && !unchecked && Math.abs(errorMillis()) <= AGREEMENT_MILLIS;
  }

  /** How far this machine's clock is ahead. */
  public long errorMillis() {
    return known ? clock.wallMillis() - millis() : 0;
  }

  /** Notes a node's own time of day, from the reply to a question sent at {@code askedMillis}. */
  public void sample(long node, long wallMillis, boolean trusted, long askedMillis) {
    long now = clock.monotonicMillis();
    noticeSleep();
    if (now - askedMillis <= MAX_ROUND_TRIP_MILLIS && askedMillis > doubtedAtMillis) {
      Sample sample = new Sample(wallMillis - (askedMillis + now) / 2, now, trusted);
      samples.put(node, sample);
      // One peer suffices to show that the monotonic clock kept running.
      known |= Math.abs(sample.offset() - offset) <= AGREEMENT_MILLIS;
    }
  }

  /**
   * Counts the votes. Witnesses that are silent count against every time. With fewer than two there
   * is nobody to outvote this node, and it believes itself.
   */
  public void tally(Collection<Long> witnesses) {
    long now = clock.monotonicMillis();
    noticeSleep();
    checkAgainstFirstStamp();
    samples.values().removeIf(sample -> now - sample.takenMillis() > SAMPLE_LIFE_MILLIS);
    long own = clock.wallMillis() - now;
    canBeOutvoted = witnesses.size() >= 2;
    Collection<Long> others = canBeOutvoted ? witnesses : List.of();
    long[] votes =
        LongStream.concat(
                LongStream.of(own),
                others.stream()
                    .map(samples::get)
                    .filter(Objects::nonNull)
                    .mapToLong(Sample::offset))
            .sorted()
            .toArray();
    int majority = (others.size() + 1) / 2 + 1;
    for (int first = 0; first + majority <= votes.length; first++) {
      int end = first;
      while (end < votes.length && votes[end] - votes[first] <= AGREEMENT_MILLIS) {
        end++;
      }
      if (end - first >= majority) {
        long median = votes[(first + end - 1) / 2];
        long agreed = Math.abs(own - median) <= OWN_CLOCK_MILLIS ? own : median;
        if (!isBelievable(agreed, now, others)) {
          break;
        }
        follow(agreed, now);
        return;
      }
    }
    proposedJump = null;
  }

  /** A node that alone has slept believes the peers that kept the time meanwhile. */
  private boolean isBelievable(long agreed, long now, Collection<Long> witnesses) {
    if (known && Math.abs(agreed - offset) <= AGREEMENT_MILLIS) {
      refusingJump = false;
      return true;
    }
    List<Sample> supporters =
        witnesses.stream()
            .map(samples::get)
            .filter(
                sample -> sample != null && Math.abs(sample.offset() - agreed) <= AGREEMENT_MILLIS)
            .toList();
    long expected = highestOffset == JumpLimit.NEVER_KNOWN ? highestOffset : highestOffset + now;
    boolean believable =
        2 * supporters.stream().filter(Sample::trusted).count() > supporters.size()
            || jumpLimit.allows(agreed + now, expected, latestStampMillis());
    if (!believable && !refusingJump) {
      LOG.error(
          "Most clocks say {}, which is too far off to be believed. Set them right or, if they"
              + " are right, restart the nodes; after 180 days, with --max-clock-jump-hours",
          Instant.ofEpochMilli(agreed + now));
    }
    refusingJump = !believable;
    unchecked = latestStampMillis() == 0;
    return believable;
  }

  /** After a power cut the time may be agreed before any log has been applied. */
  private void checkAgainstFirstStamp() {
    if (unchecked && latestStampMillis() != 0) {
      unchecked = false;
      if (!jumpLimit.allows(millis(), JumpLimit.NEVER_KNOWN, latestStampMillis())) {
        known = false;
        offset = 0;
        highestOffset = JumpLimit.NEVER_KNOWN;
        doubted.run();
      }
    }
  }

  private void noticeSleep() {
    long now = clock.monotonicMillis();
    long own = clock.wallMillis() - now;
    if (Math.abs(own - ownOffset) > SLIP_MILLIS) {
      ownOffset = own;
      doubt(now);
    }
  }

  private void doubt(long now) {
    doubtedAtMillis = now;
    known = false;
    samples.clear();
    doubted.run();
  }

  private void follow(long agreed, long now) {
    if (known && Math.abs(agreed - offset) > AGREEMENT_MILLIS) {
      if (proposedJump == null || Math.abs(agreed - proposedJump.offset()) > AGREEMENT_MILLIS) {
        proposedJump = new Sample(agreed, now, false);
      }
      if (now - proposedJump.takenMillis() < JUMP_DELAY_MILLIS) {
        return;
      }
      LOG.warn("Most peers' clocks have moved by {} ms; following them", agreed - offset);
    }
    proposedJump = null;
    known = true;
    leaps += agreed - offset > AGREEMENT_MILLIS ? 1 : 0;
    offset = agreed;
    // A time that no stamp has confirmed must not make a later jump to it believable.
    highestOffset = unchecked ? agreed : Math.max(highestOffset, agreed);
    ownOffset = clock.wallMillis() - now;
    boolean wrong = Math.abs(errorMillis()) > AGREEMENT_MILLIS;
    if (wrong && !ownClockWrong) {
      LOG.warn("This machine's clock is off by {} ms; using its peers' time", errorMillis());
    }
    ownClockWrong = wrong;
  }
}
