package io.tallyhall.raft;

import static java.util.Objects.requireNonNull;

import io.tallyhall.raft.Message.Question;
import io.tallyhall.raft.Message.Report;
import io.tallyhall.raft.RecoveryWait.Reason;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica whose disk may be an old copy from breaking promises that it has forgotten.
 *
 * <p>Whatever it promised, it promised to another voter, who remembers. So it first <b>asks</b> all
 * of them, and until then neither votes nor counts. Then it counts as having voted in the highest
 * term heard, and is <b>behind</b>: it votes only for logs as recent as the best one heard, until
 * its own is.
 */
final class Recovery {

  private enum Stage {
    ASKING,
    BEHIND,
    DONE
  }

  private final Identity self;
  private final RaftLog log;
  private final Durability durability;
  private final Map<Long, Report> reports = new TreeMap<>();
  private Stage stage;
  private Membership newestSettled = Membership.NONE;
  private LogId bestLog = LogId.NONE;

  /** No earlier run of this replica can have applied an entry beyond this. */
  private long doubtfulThrough;

  Recovery(Identity self, RaftLog log, Durability durability, boolean recovering) {
    this.self = self;
    this.log = log;
    this.durability = durability;
    this.stage = recovering ? Stage.ASKING : Stage.DONE;
  }

  boolean isAsking() {
    return stage == Stage.ASKING;
  }

  boolean isDone() {
    return stage == Stage.DONE;
  }

  boolean allowsVoteFor(LogId last) {
    return isDone() || (stage == Stage.BEHIND && !last.isBefore(bestLog));
  }

  boolean mayHaveAppliedBefore(long index) {
    return isAsking() || index <= doubtfulThrough;
  }

  /** A replica that is behind asks again: the best log may since have been lost or removed. */
  void ask() {
    if (!isDone() && !log.isEmpty()) {
      List<Long> nodes = isAsking() ? unheard() : ahead();
      nodes.forEach(node -> durability.sendNow(node, new Question(self.incarnation())));
    }
  }

  /** The caller has already taken on the report's term. */
  void hear(long from, Report report) {
    reports.put(from, report);
    learnSettled(report.settled());
  }

  /** Moves on as far as what has been heard and logged allows. */
  void advance() {
    if (isDone() || log.isEmpty()) {
      return;
    }
    learnSettled(log.settledMembership());
    if (isAsking() && !unheard().isEmpty()) {
      return;
    }
    bestLog = ahead().stream().map(this::logOf).reduce(LogId.NONE, Recovery::moreRecent);
    if (isAsking()) {
      if (durability.vote().votedFor() == Raft.NOBODY) {
        durability.vote(durability.term(), self.node());
      }
      doubtfulThrough = Math.max(bestLog.index(), log.lastIndex());
      stage = Stage.BEHIND;
    }
    if (!log.last().isBefore(bestLog)) {
      finish();
    }
  }

  void vouch() {
    doubtfulThrough = 0;
    finish();
  }

  @Nullable RecoveryWait waitingFor() {
    if (log.isEmpty()) {
      return new RecoveryWait(Reason.SNAPSHOT, List.of());
    }
    return switch (stage) {
      case ASKING -> new RecoveryWait(Reason.UNHEARD_VOTERS, unheard());
      case BEHIND -> new RecoveryWait(Reason.BETTER_LOG, ahead());
      case DONE -> null;
    };
  }

  private void finish() {
    stage = Stage.DONE;
    reports.clear();
  }

  private void learnSettled(Membership settled) {
    if (newestSettled.since().isBefore(settled.since())) {
      newestSettled = settled;
    }
  }

  private List<Long> unheard() {
    return memberships()
        .flatMap(Recovery::witnesses)
        .filter(node -> node != self.node() && !reports.containsKey(node))
        .distinct()
        .toList();
  }

  /** Only those who know that they are voters set the bar: nobody else would stand to meet it. */
  private List<Long> ahead() {
    return memberships()
        .flatMap(membership -> membership.voters().stream())
        .filter(node -> log.last().isBefore(logOf(node)))
        .distinct()
        .toList();
  }

  /** An uncommitted change may be a deposed leader's, so it adds to the settled one. */
  private Stream<Membership> memberships() {
    Stream<Membership> latest =
        Stream.concat(Stream.of(log.membership()), reports.values().stream().map(Report::latest));
    return Stream.concat(
        Stream.of(newestSettled),
        latest.filter(membership -> newestSettled.since().isBefore(membership.since())));
  }

  private LogId logOf(long node) {
    Report report = reports.get(node);
    boolean stands =
        report != null && (report.latest().isVoter(node) || report.settled().isVoter(node));
    return stands ? requireNonNull(report).last() : LogId.NONE;
  }

  /**
   * Who must answer. Promoting a learner beside an even number of voters takes only half of them,
   * and beside one takes only that one; if those forget it, the learner alone remembers.
   */
  private static Stream<Long> witnesses(Membership membership) {
    int voters = membership.voters().size();
    boolean votersSuffice = voters > 1 && voters % 2 == 1;
    return (votersSuffice ? membership.voters() : membership.nodes()).stream();
  }

  private static LogId moreRecent(LogId one, LogId other) {
    return one.isBefore(other) ? other : one;
  }
}
