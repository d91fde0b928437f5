package io.tallyhall.cluster.clock;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * One count of the clocks. Every time here is an offset from this node's monotonic clock.
 *
 * @param votes this node's, and then those of the witnesses that have answered lately
 * @param voters how many there would be if all had answered
 * @param members how many nodes the cluster has, as far as this one knows
 */
record Ballot(List<Vote> votes, int voters, int members) {
  /** This near the median, the machine's own clock is better than a noisy sample. */
  private static final long OWN_CLOCK_MILLIS = 50;

  /** A time that was agreed earlier and still stands, this node's if possible. */
  OptionalLong keptTime() {
    Vote own = votes.getFirst();
    LongStream others =
        votes.stream().filter(vote -> vote.kept() && vote.isPrecise()).mapToLong(Vote::carried);
    return LongStream.concat(LongStream.of(own.carried(), own.wall()), others)
        .filter(this::stands)
        .findFirst();
  }

  boolean majoritySupports(long time) {
    return isMajority(count(vote -> vote.supports(time)));
  }

  /** Whether a leader and its one witness may both be wrong, and yet be a minority. */
  boolean twoAreAMinority() {
    return !includesARightClock(2);
  }

  /** Whether answers to questions sent since a gap show that no leap has led to this time. */
  boolean bearsOut(long time, long sinceMillis) {
    Predicate<Vote> fresh = vote -> vote.askedMillis() >= sinceMillis;
    return includesARightClock(count(fresh.and(vote -> vote.supports(time))))
        || count(fresh.and(vote -> vote.keeps(time) && vote.gapMillis() == 0)) > 0;
  }

  /** Half of the voters include a right clock if the wrong ones are a minority. Fewer may not. */
  private boolean halfSuffice(long time) {
    int support = count(vote -> vote.supports(time));
    return support > 1
        && includesARightClock(support)
        && 2 * support > votes.size()
        // Otherwise they may all have leapt together.
        && count(vote -> vote.keeps(time) && vote.gapMillis() <= MajorityClock.LATELY_MILLIS) > 0;
  }

  /** If no time of day shows a kept time, all its keepers may have slept. */
  private boolean stands(long time) {
    return (majoritySupports(time) || halfSuffice(time))
        && count(vote -> vote.keeps(time)) > 0
        && count(vote -> vote.wallShows(time)) > 0;
  }

  /** The time of day of a majority, as far as precise votes show one. */
  OptionalLong timeOfDay() {
    long[] walls = votes.stream().filter(Vote::isPrecise).mapToLong(Vote::wall).sorted().toArray();
    int span = voters / 2;
    for (int first = 0; first + span < walls.length; first++) {
      if (Vote.agree(walls[first], walls[first + span])) {
        // The middle of all the votes lies within any majority of them.
        long median = (walls[(walls.length - 1) / 2] + walls[walls.length / 2]) / 2;
        long own = votes.getFirst().wall();
        return OptionalLong.of(Math.abs(own - median) <= OWN_CLOCK_MILLIS ? own : median);
      }
    }
    return OptionalLong.empty();
  }

  /** This machine's time of day, if a majority's may be the same for all that slow links show. */
  OptionalLong ownTimeOfDay() {
    long own = votes.getFirst().wall();
    return isMajority(count(vote -> vote.wallShows(own)))
        ? OptionalLong.of(own)
        : OptionalLong.empty();
  }

  /** How far the clocks that show this time of day have stepped; 0 unless half of them have. */
  long stepTo(long time) {
    List<Long> steps =
        votes.stream()
            .filter(vote -> vote.wallShows(time) && vote.kept() && !vote.carries(time))
            .map(vote -> time - vote.carried())
            .toList();
    return 2 * steps.size() < count(vote -> vote.wallShows(time))
        ? 0
        : steps.stream().max(Comparator.comparingLong(Math::abs)).orElse(0L);
  }

  private boolean isMajority(int count) {
    return 2 * count > voters;
  }

  /** Nodes of one zone share no range, so two of five may be half of each other's voters. */
  private boolean includesARightClock(int count) {
    return isMajority(count) || (2 * count == voters && (count > 2 || members <= 4));
  }

  private int count(Predicate<Vote> test) {
    int count = 0;
    for (Vote vote : votes) {
      count += test.test(vote) ? 1 : 0;
    }
    return count;
  }
}
