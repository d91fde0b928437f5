package io.tallyhall.cluster.clock;

import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One count of the clocks. Every time here is an offset from this node's monotonic clock.
 *
 * <p>A majority of the {@link Electorate} can give this node a time. Most of one range can only
 * confirm a time that this node has by itself, so an error of theirs never spreads.
 */
final class Ballot {
  /** This near the median, the machine's own clock is better than a noisy sample. */
  private static final long OWN_CLOCK_MILLIS = 50;

  private final SequencedMap<String, Vote> votes;
  private final Vote own;
  private final Electorate voters;
  private final int members;

  /**
   * @param votes this node's, and then those of the witnesses that have answered lately
   * @param members how many nodes the cluster has, as far as this one knows
   */
  Ballot(SequencedMap<String, Vote> votes, Electorate voters, int members) {
    this.votes = votes;
    this.own = votes.firstEntry().getValue();
    this.voters = voters;
    this.members = members;
  }

  /** A time that was agreed earlier and still stands, this node's if possible. */
  OptionalLong keptTime() {
    LongStream others = all(vote -> vote.kept() && vote.isPrecise()).mapToLong(Vote::carried);
    OptionalLong byMost = LongStream.concat(ownTimes(), others).filter(this::stands).findFirst();
    if (byMost.stream().anyMatch(time -> time == own.carried() || !own.carries(time))) {
      return byMost;
    }
    // A time that is only a little off is not taken, or a drifting zone could draw this node along.
    LongStream byARange = ownTimes().filter(time -> isWatched(time, 0) && aRangeConfirms(time));
    return LongStream.concat(byARange, byMost.stream()).findFirst();
  }

  /** This node's time if most of a range has it, though they may have started or leapt together. */
  OptionalLong timeOfARange() {
    return ownTimes().filter(this::aRangeConfirms).findFirst();
  }

  boolean majoritySupports(long time) {
    return voters.isMajority(who(vote -> vote.supports(time)));
  }

  /** Whether so many support this time that one of them is right, if a minority are wrong. */
  boolean proves(long time) {
    Set<String> support = who(vote -> vote.supports(time));
    return includeARightClock(support) || voters.isNearlyAMajority(support);
  }

  /** Whether some node has another time, which may be the true one. */
  boolean disputes(long time, LongPredicate believable) {
    return any(
        vote ->
            !vote.supports(time)
                && ((vote.kept() && vote.gapMillis() == 0) || believable.test(vote.wall())));
  }

  /**
   * Whether doubtful clocks that agree would gain most of a range's votes if its voters changed so.
   *
   * @param atWorst counts the nodes that have not answered among them
   */
  boolean tips(Set<String> before, Set<String> after, Predicate<Vote> doubtful, boolean atWorst) {
    return all(doubtful.and(Vote::isPrecise))
        .map(one -> who(doubtful.and(vote -> vote.wallShows(one.wall()))))
        .filter(alike -> !areMost(before, alike::contains))
        .anyMatch(
            alike ->
                areMost(
                    after, node -> alike.contains(node) || (atWorst && !votes.containsKey(node))));
  }

  private static boolean areMost(Set<String> range, Predicate<String> nodes) {
    return 2 * range.stream().filter(nodes).count() > range.size();
  }

  /** Whether a leader and its one witness may both be wrong, and yet be a minority. */
  boolean twoAreAMinority() {
    // Nodes of one zone share no range, so two of five may be half of each other's voters.
    return voters.size() > 4 || (voters.size() == 4 && members > 4);
  }

  /** Whether answers to questions sent since a gap show that no leap has led to this time. */
  boolean bearsOut(long time, long sinceMillis) {
    Predicate<Vote> fresh = vote -> vote.askedMillis() >= sinceMillis;
    return includeARightClock(who(fresh.and(vote -> vote.supports(time))))
        || any(fresh.and(vote -> vote.keeps(time) && vote.gapMillis() == 0));
  }

  /** If no time of day shows a kept time, all its keepers may have slept. */
  private boolean stands(long time) {
    return (majoritySupports(time) || halfSuffice(time))
        && any(vote -> vote.keeps(time))
        && any(vote -> vote.wallShows(time));
  }

  /** Half of the voters include a right clock if the wrong ones are a minority. Fewer may not. */
  private boolean halfSuffice(long time) {
    Set<String> support = who(vote -> vote.supports(time));
    return includeARightClock(support)
        && 2 * support.size() > votes.size()
        && isWatched(time, MajorityClock.LATELY_MILLIS);
  }

  /**
   * Most of a range includes a right clock, as long as the promises hold. If those who object are a
   * majority too, they do not, and the side with more machines is the better guess.
   */
  private boolean aRangeConfirms(long time) {
    Set<String> support = who(vote -> vote.supports(time));
    Set<String> against = who(vote -> !vote.supports(time));
    boolean oneMachineAgainstAnother =
        voters.machines(support) == 1 && voters.machines(votes.keySet()) > 1;
    return any(vote -> vote.wallShows(time))
        && (!oneMachineAgainstAnother || isWatched(time, 0))
        && !voters.isMajority(against)
        && witnessARange(support)
        && (voters.machines(support) > voters.machines(against) || !witnessARange(against));
  }

  /** An only voter is most of its range, but one clock outweighs no other. */
  private boolean witnessARange(Set<String> nodes) {
    return (nodes.size() > 1 || nodes.equals(votes.keySet())) && voters.witnessARange().test(nodes);
  }

  /** Otherwise all who keep it may have leapt together. */
  private boolean isWatched(long time, long longestGapMillis) {
    return any(vote -> vote.keeps(time) && vote.gapMillis() <= longestGapMillis);
  }

  /** The time of day of a majority, as far as precise votes show one. */
  OptionalLong timeOfDay() {
    long[] walls = all(Vote::isPrecise).mapToLong(Vote::wall).sorted().toArray();
    for (int first = 0; first + voters.size() / 2 < walls.length; first++) {
      long least = walls[first];
      if (voters.isMajority(
          who(
              vote ->
                  vote.isPrecise() && vote.wall() >= least && Vote.agree(vote.wall(), least)))) {
        // The middle of all the votes lies within any majority of them.
        long median = (walls[(walls.length - 1) / 2] + walls[walls.length / 2]) / 2;
        return OptionalLong.of(
            Math.abs(own.wall() - median) <= OWN_CLOCK_MILLIS ? own.wall() : median);
      }
    }
    return OptionalLong.empty();
  }

  /** This machine's time of day, if a majority's may be the same for all that slow links show. */
  OptionalLong ownTimeOfDay() {
    return voters.isMajority(who(vote -> vote.wallShows(own.wall())))
        ? OptionalLong.of(own.wall())
        : OptionalLong.empty();
  }

  /** How far the clocks that show this time of day have stepped; 0 unless half of them have. */
  long stepTo(long time) {
    List<Long> steps =
        all(vote -> vote.wallShows(time) && vote.kept() && !vote.carries(time))
            .map(vote -> time - vote.carried())
            .toList();
    return 2L * steps.size() < all(vote -> vote.wallShows(time)).count()
        ? 0
        : steps.stream().max(Comparator.comparingLong(Math::abs)).orElse(0L);
  }

  private boolean includeARightClock(Set<String> nodes) {
    return voters.isMajority(nodes)
        || (voters.isHalfOrMore(nodes) && nodes.size() > (twoAreAMinority() ? 2 : 1));
  }

  private LongStream ownTimes() {
    return LongStream.of(own.carried(), own.wall());
  }

  private Stream<Vote> all(Predicate<Vote> test) {
    return votes.values().stream().filter(test);
  }

  private boolean any(Predicate<Vote> test) {
    return votes.values().stream().anyMatch(test);
  }

  private Set<String> who(Predicate<Vote> test) {
    return votes.entrySet().stream()
        .filter(each -> test.test(each.getValue()))
        .map(Map.Entry::getKey)
        .collect(toSet());
  }
}
