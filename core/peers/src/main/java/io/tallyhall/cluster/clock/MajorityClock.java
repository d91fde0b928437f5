package io.tallyhall.cluster.clock;

import static io.tallyhall.cluster.clock.Vote.AGREEMENT_MILLIS;
import static io.tallyhall.cluster.clock.Vote.agree;

import io.tallyhall.platform.AgreedClock;
import io.tallyhall.platform.Clock;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time that a node and its witnesses agree on. It is known only while the last {@link Ballot}
 * has confirmed it, and that was lately: a node never defends its time, and a tie has none.
 *
 * <p>The time is kept as an offset from the monotonic clock, and nodes tell each other that time as
 * well as their time of day. So they can tell a clock that was set from time that has passed. A
 * node that alone has slept, leapt or drifted follows the others at once. A step of most clocks
 * must last, and lie within the {@link JumpLimit}.
 *
 * <p>A time that may be a minority's can go on where it is, but gains nothing. It does not begin
 * far from the latest stamp or against an objection, and no change of voters hands it a range.
 *
 * <p>A node goes by its address here, which all its lanes and identities share, as they do its
 * clock.
 *
 * <p>A pause that stops both clocks shows only when a peer's message seems to come from the future.
 * Until then the followers of this node's ranges refuse what it stamps.
 */
public final class MajorityClock implements AgreedClock {
  /** A slower reply says too little. */
  private static final long MAX_ROUND_TRIP_MILLIS = 5_000;

  /** How long a vote, a ballot or a doubt counts. */
  static final long LATELY_MILLIS = 3_000;

  /** Longer than a vote lives, so two nodes that are wrong in turn never add up to a majority. */
  static final long LEAST_WAIT_MILLIS = 5_000;

  /**
   * How long most of a range waits for other clocks, after its nodes have started or paused
   * together. Machines that boot at once may share an error, and a shared leap looks like a pause.
   */
  static final long SECOND_OPINION_MILLIS = 15_000;

  /** How far the machine's two clocks may move apart before the time is in doubt. */
  private static final long SLIP_MILLIS = 100;

  /** A leap by more than this would put a stamp further ahead than is promised. */
  private static final long HARMLESS_GAP_MILLIS = 1_000;

  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final Logger LOG = LoggerFactory.getLogger(MajorityClock.class);

  /** Most times of day have shown {@code offset} since then. */
  private record Step(long offset, long sinceMillis) {}

  private final Clock clock;
  private final Map<String, Vote> votes = new TreeMap<>();

  /** By witness, how far its time of day is ahead, which it forgets when it restarts. */
  private final Map<String, Long> errors = new HashMap<>();

  private JumpLimit jumpLimit = JumpLimit.NONE;
  private Runnable doubted = () -> {};
  private boolean kept;
  private long offset;
  private long formerOffset = NEVER;
  private long ownOffset;
  private @Nullable Long errorBeforeRestart;
  private long leaps;

  /** How far steps have left the time behind its highest, so that small ones add up. */
  private long steppedBackMillis;

  private long peersStampMillis;
  private int mostMembers;

  /** The time was agreed while no range had a stamp to check it by. */
  private boolean unchecked;

  private boolean alone;

  /** See {@link ClockReport}. From inside, a pause and a leap of both clocks look the same. */
  private long gapMillis;

  private long gapEndedAtMillis = NEVER;
  private boolean witnessMayShareALeap;
  private boolean byMajority;
  private boolean hasHadAMajority;

  /** Since this node started or paused, only most of a range has supported its time. */
  private boolean unproven;

  private @Nullable Electorate voters;
  private long watchedAtMillis = NEVER;
  private long confirmedAtMillis = NEVER;
  private long couldStampAtMillis = NEVER;
  private long doubtedAtMillis = NEVER;
  private long doubtedByPeerAtMillis = NEVER;
  private long onlyARangeAgreesSinceMillis = NEVER;
  private @Nullable Step step;
  private boolean refusingJump;
  private boolean ownClockWrong;

  public MajorityClock(Clock clock) {
    this.clock = clock;
    this.ownOffset = clock.wallMillis() - clock.monotonicMillis();
  }

  @Override
  public boolean isKnown() {
    long now = checkOwnClocks();
    // A leap of the monotonic clock makes the last ballot old, whatever the time of day does.
    return alone ? confirmedAtMillis != NEVER : isLately(confirmedAtMillis, now);
  }

  @Override
  public boolean isWitnessed() {
    return !alone;
  }

  @Override
  public boolean mayStampBy() {
    return isKnown() && !gapForbidsStamps();
  }

  /** Not if the answers that would bear out one gap keep coming only after the next. */
  public boolean mayLeadBy() {
    return isKnown() && (!gapForbidsStamps() || isLately(couldStampAtMillis, watchedAtMillis));
  }

  @Override
  public boolean mayForgetBy() {
    return isKnown() && byMajority;
  }

  @Override
  public long millis() {
    return offset + clock.monotonicMillis();
  }

  /** How often the time has been put forward or back by more than agreeing clocks differ. */
  public long leaps() {
    return leaps;
  }

  /** The listener should arrange fresh votes. */
  public void onDoubt(Runnable listener) {
    doubted = listener;
  }

  /** Asks for fresh votes, since the time is about to matter to more ranges. */
  public void recheck() {
    doubted.run();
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

  /** The highest count holds, so that members that fall silent make no minority larger. */
  public void hearOfMembers(int count) {
    mostMembers = Math.max(mostMembers, count);
  }

  /** How far this machine's clock is ahead of the time that was last agreed. */
  public long errorMillis() {
    return kept ? clock.wallMillis() - millis() : 0;
  }

  public boolean isOwnClockWrong() {
    return ownClockWrong;
  }

  /** Whether any clock that is heard, or this machine's own, gives a reason to doubt the time. */
  public boolean hasADispute() {
    long now = checkOwnClocks();
    Vote own = ownVote(now);
    return step != null
        || refusingJump
        || !own.carries(own.wall())
        || votes.values().stream()
            .filter(vote -> isLately(vote.heardMillis(), now))
            .anyMatch(vote -> !vote.wallShows(own.wall()) || !vote.carries(own.wall()));
  }

  /** Whether two clocks with those errors show one time. */
  public static boolean areAlike(long errorMillis, long otherErrorMillis) {
    return agree(errorMillis, otherErrorMillis);
  }

  public ClockReport reportTo(String node) {
    checkOwnClocks();
    return new ClockReport(
        clock.wallMillis(),
        carriedMillis(),
        kept && !unchecked,
        gapMillis,
        errors.get(node),
        mayLeadBy());
  }

  /** Takes any report, of any age. Only this node's having slept makes one come from the future. */
  public void hear(String node, ClockReport report) {
    long now = checkOwnClocks();
    if (report.yourErrorMillis() != null) {
      errorBeforeRestart = report.yourErrorMillis();
    }
    Long theirs = report.carriedMillis();
    boolean fromTheFuture = theirs != null && theirs - millis() > AGREEMENT_MILLIS;
    // A node that returns may end a range's wait before it has been asked for its vote.
    boolean newObjection =
        unproven
            && confirmedAtMillis != NEVER
            && !votes.containsKey(node)
            && !agree(report.carriedOrWallMillis(), millis());
    if (kept && !alone && (fromTheFuture || newObjection)) {
      boolean news = !votes.containsKey(node) || votes.get(node).carries(offset);
      // A peer that stays wrong must not keep the time in doubt.
      if (news && !isLately(doubtedByPeerAtMillis, now)) {
        doubtedByPeerAtMillis = now;
        doubt(now);
      }
    }
  }

  /**
   * Takes the reply to a question sent at {@code askedMillis} as that node's vote.
   *
   * @return whether a {@link #tally} now might have another result than the last
   */
  public boolean vote(String node, ClockReport report, long askedMillis) {
    long now = checkOwnClocks();
    Vote last = votes.get(node);
    if (now - askedMillis > MAX_ROUND_TRIP_MILLIS
        || askedMillis <= doubtedAtMillis
        || (last != null && last.askedMillis() > askedMillis)) {
      return false;
    }
    Vote vote = Vote.of(report, askedMillis, now);
    votes.put(node, vote);
    if (report.carriedMillis() != null) {
      errors.put(node, report.wallMillis() - report.carriedMillis());
    }
    return !isKnown() || gapMillis != 0 || !vote.carries(offset) || !vote.wallShows(offset);
  }

  public boolean hasVoteOf(String node) {
    Vote vote = votes.get(node);
    return vote != null && isLately(vote.heardMillis(), clock.monotonicMillis());
  }

  /** Whether that witness has lately said that it {@link #mayLeadBy may lead}. */
  public boolean mayLead(String node) {
    Vote vote = votes.get(node);
    return vote != null && vote.mayLead() && hasVoteOf(node);
  }

  /**
   * Counts the votes.
   *
   * @param standsAlone this node is a cluster by itself, and has only its own clocks to go by
   */
  public void tally(Electorate electorate, boolean standsAlone) {
    long now = checkOwnClocks();
    alone = standsAlone;
    errors.keySet().retainAll(electorate.places().keySet());
    voters = alone ? electorate.onlySelf() : electorate;
    Ballot ballot = ballotOf(voters, now);
    OptionalLong unchallenged = unchallengedTime(ballot, now);
    // A node that knows of no other yet is no majority.
    OptionalLong time =
        alone || voters.size() > 1 ? decide(ballot, unchallenged, now) : OptionalLong.empty();
    if (time.isPresent()) {
      unproven = (unproven || gapMillis != 0) && !ballot.proves(time.getAsLong());
      if (unproven && ballot.disputes(time.getAsLong(), other -> mayStart(other + now, false))) {
        time = OptionalLong.empty();
      }
    }
    byMajority = time.isPresent() && ballot.majoritySupports(time.getAsLong());
    hasHadAMajority |= byMajority;
    witnessMayShareALeap = ballot.twoAreAMinority();
    if (time.isPresent()
        && (unchallenged.isPresent() || ballot.bearsOut(time.getAsLong(), gapEndedAtMillis))) {
      gapMillis = 0;
    }
    couldStampAtMillis = gapForbidsStamps() ? couldStampAtMillis : now;
    confirmedAtMillis = time.isPresent() ? now : NEVER;
    time.ifPresent(agreed -> follow(agreed, now));
  }

  /** Whether that change of a range's voters would give most of its votes to doubtful clocks. */
  public boolean wouldTip(Set<String> before, Set<String> after) {
    return tips(before, after, false);
  }

  /** The same, for all that is known of the nodes that have not answered. */
  public boolean mightTip(Set<String> before, Set<String> after) {
    return tips(before, after, true);
  }

  private boolean tips(Set<String> before, Set<String> after, boolean atWorst) {
    if (voters == null || before.equals(after)) {
      return false;
    }
    Ballot ballot = ballotOf(voters, checkOwnClocks());
    boolean proven = isKnown() && ballot.proves(offset);
    return ballot.tips(before, after, vote -> !proven || !vote.wallShows(offset), atWorst);
  }

  private Ballot ballotOf(Electorate electorate, long now) {
    votes.values().removeIf(vote -> !isLately(vote.heardMillis(), now));
    SequencedMap<String, Vote> cast = new LinkedHashMap<>(votes);
    cast.keySet().retainAll(electorate.places().keySet());
    cast.putFirst(electorate.self(), ownVote(now));
    return new Ballot(cast, electorate, mostMembers);
  }

  /** The time of most of a range, once they have waited in vain for better. */
  private OptionalLong unchallengedTime(Ballot ballot, long now) {
    boolean wanted = confirmedAtMillis == NEVER && (!kept || jumpLimit.allowsStep(gapMillis));
    OptionalLong time = wanted ? ballot.timeOfARange() : OptionalLong.empty();
    if (time.isEmpty()) {
      onlyARangeAgreesSinceMillis = NEVER;
    } else if (onlyARangeAgreesSinceMillis == NEVER) {
      onlyARangeAgreesSinceMillis = now;
    }
    return now - onlyARangeAgreesSinceMillis >= SECOND_OPINION_MILLIS ? time : OptionalLong.empty();
  }

  private OptionalLong decide(Ballot ballot, OptionalLong unchallenged, long now) {
    OptionalLong standing = ballot.keptTime();
    OptionalLong shown = ballot.timeOfDay();
    if (shown.isEmpty()) {
      OptionalLong own = ballot.ownTimeOfDay();
      boolean contradicts =
          own.isPresent() && standing.isPresent() && !agree(own.getAsLong(), standing.getAsLong());
      shown = contradicts ? shown : own;
    }
    boolean shownByMost = shown.isPresent();
    if (!shownByMost && standing.isEmpty()) {
      shown = unchallenged;
    }
    Step before = step;
    step = null;
    if (shown.isEmpty()) {
      return standing;
    }
    long time = shown.getAsLong();
    long size = standing.isPresent() ? time - standing.getAsLong() : ballot.stepTo(time);
    if (agree(size, 0)) {
      return believe(time, standing.isPresent() || mayStart(time + now, shownByMost));
    }
    step =
        new Step(time, before != null && agree(before.offset(), time) ? before.sinceMillis() : now);
    // Nothing can be harmed yet; or the clocks return to a time that only this node saw them leave.
    boolean harmless = latestStampMillis() == 0 || agree(time, formerOffset);
    long wait =
        Math.max(
            standing.isPresent() ? LEAST_WAIT_MILLIS : 0,
            harmless ? 0 : jumpLimit.waitMillis(size));
    if (now - step.sinceMillis() >= wait) {
      // The way up to the latest stamp has been gone before.
      long fresh = Math.min(size, Math.max(0, time + now - latestStampMillis()));
      return believe(time, harmless || jumpLimit.allowsStep(fresh - steppedBackMillis));
    }
    if (step.sinceMillis() == now) {
      LOG.warn("Most clocks have moved by {} ms; that must last {} s to count", size, wait / 1_000);
    }
    return standing;
  }

  private boolean mayStart(long millis, boolean byMost) {
    return byMost
        ? jumpLimit.allowsStart(millis, latestStampMillis())
        : jumpLimit.allowsMinorityStart(millis, latestStampMillis());
  }

  private OptionalLong believe(long time, boolean believable) {
    if (!believable && !refusingJump) {
      LOG.error(
          "Most clocks say {}, which is too far off to be believed. Set them right or, if they"
              + " are right, restart the nodes; if that is not enough, with --max-clock-jump-hours",
          Instant.ofEpochMilli(time + clock.monotonicMillis()));
    }
    refusingJump = !believable;
    return believable ? OptionalLong.of(time) : OptionalLong.empty();
  }

  private void follow(long agreed, long now) {
    ownOffset = clock.wallMillis() - now;
    if (!agree(agreed, offset)) {
      leaps++;
      if (kept) {
        LOG.warn("The time has moved by {} ms, as most clocks show", agreed - offset);
        // A time that no stamp has confirmed must not make a later step to it believable.
        formerOffset = unchecked ? NEVER : offset;
        boolean stepped = !unchecked && agree(agreed, ownOffset);
        steppedBackMillis = Math.max(0, steppedBackMillis - (stepped ? agreed - offset : 0));
      }
    }
    kept = true;
    offset = agreed;
    unchecked = latestStampMillis() == 0;
    boolean wrong = !agree(ownOffset, offset);
    if (wrong && !ownClockWrong) {
      LOG.warn("This machine's clock is off by {} ms; using its peers' time", errorMillis());
    }
    ownClockWrong = wrong;
  }

  private boolean gapForbidsStamps() {
    return gapMillis != 0 && witnessMayShareALeap;
  }

  private Vote ownVote(long now) {
    long wall = clock.wallMillis() - now;
    long carried = kept ? offset : wall - Objects.requireNonNullElse(errorBeforeRestart, 0L);
    return new Vote(wall, carried, kept, false, gapMillis, now, now);
  }

  private @Nullable Long carriedMillis() {
    if (kept) {
      return millis();
    }
    return errorBeforeRestart == null ? null : clock.wallMillis() - errorBeforeRestart;
  }

  /** Returns the monotonic time. */
  private long checkOwnClocks() {
    long now = clock.monotonicMillis();
    if (now - watchedAtMillis > HARMLESS_GAP_MILLIS) {
      gapMillis = Math.max(gapMillis, now - watchedAtMillis);
      gapEndedAtMillis = now;
    }
    watchedAtMillis = now;
    long own = clock.wallMillis() - now;
    if (Math.abs(own - ownOffset) > SLIP_MILLIS) {
      // The time of day was set, or the machine slept. Only its peers can tell which.
      ownOffset = own;
      doubt(now);
    }
    // After a power cut the time may be agreed before any log has been applied.
    if (unchecked && latestStampMillis() != 0) {
      unchecked = false;
      if (!mayStart(millis(), hasHadAMajority)) {
        kept = false;
        offset = 0;
        doubt(now);
      }
    }
    return now;
  }

  private void doubt(long now) {
    doubtedAtMillis = now;
    confirmedAtMillis = NEVER;
    votes.clear();
    doubted.run();
  }

  private static boolean isLately(long thenMillis, long now) {
    return now - thenMillis <= LATELY_MILLIS;
  }
}
