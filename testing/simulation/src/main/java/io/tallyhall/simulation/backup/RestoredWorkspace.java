package io.tallyhall.simulation.backup;

import static io.tallyhall.simulation.world.World.MILLI;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.keys.KeyOutcome;
import io.tallyhall.audit.limits.SentChanges;
import io.tallyhall.cli.backup.Restore;
import io.tallyhall.simulation.history.WorkspaceHistory;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Judges one workspace of a restored cluster by the old cluster's history. */
public final class RestoredWorkspace {
  /** A check takes less, and a hold that ends within it may be found either way. */
  private static final long CHECK_MS = 120_000;

  /** A key must be first sent after the restore's end by the cluster's clock, or it is too old. */
  private static final long STAMP_ERROR_MS = 1_000;

  private final World world;
  private final Inquiry inquiry;
  private final WorkspaceHistory old;
  private final SavedBackup backup;
  private final CallersLog log;
  private final List<RestoredKey> keys = new ArrayList<>();
  private final RestoredUsage usage;
  private @Nullable RestoredLineItems lineItems;

  /** Those that the restored cluster would take for new. */
  private final List<Request.Grant> unknownGrants = new ArrayList<>();

  /** {@code world} is the restored cluster's. */
  public RestoredWorkspace(World world, Inquiry inquiry, WorkspaceHistory old, Origin origin) {
    this.world = world;
    this.inquiry = inquiry;
    this.old = old;
    backup = origin.backup();
    log = origin.log();
    for (KeyOutcome key : old.keys()) {
      if (key.admission != null && key.attempts.getFirst().start() < origin.log().lostAt()) {
        keys.add(
            RestoredStream.isOne(key, key.admission)
                ? new RestoredStream(key, key.admission, origin, world.epochMillis())
                : new RestoredKey(key, key.admission, origin, world.epochMillis()));
      }
    }
    usage = new RestoredUsage(world, old, keys, origin);
  }

  /** For while the restore runs, or after it was interrupted. */
  public void resendAKey(SeededRandom random) {
    if (!keys.isEmpty()) {
      random.pick(keys).resendEarly(inquiry);
    }
  }

  public void checkKeysAndLimits(Restore.Result restore) {
    keys.forEach(
        key -> key.check(inquiry, restore.endedHolds() > 0, world.epochMillis() + CHECK_MS));
    inquiry.ask(new Request.ListLimits(old.name()), this::checkLimits);
    checkGrants();
  }

  /** Once the keys have answered. */
  public void checkUsage(Restore.Result restore) {
    usage.check(inquiry, restore, unknownGrants);
  }

  /** Once the keys have answered. */
  public void readLineItems() {
    if (old.itemisesFrom() < backup.completeUntil(old.bounds())) {
      lineItems = new RestoredLineItems(old.name(), inquiry);
    }
  }

  public void checkLineItems(Restore.Result restore) {
    if (lineItems != null) {
      lineItems.check(keys, restore.unsureUsage().isEmpty());
    }
  }

  public long holdsLostToASplit() {
    return keys.stream().filter(RestoredKey::isAHoldLostToASplit).count();
  }

  /** What remains must be spendable, and no more. */
  public void spendTheRest() {
    long readAtMs = world.epochMillis();
    inquiry.ask(
        new Request.ReadUsage(old.name(), null),
        read -> {
          if (read instanceof Answer.Usage now && !now.limits().isEmpty()) {
            spend(now, readAtMs);
          }
        });
  }

  private void spend(Answer.Usage now, long readAtMs) {
    Map<String, Long> rest = new TreeMap<>();
    now.limits().forEach(row -> rest.merge(row.meter(), row.remaining(), Math::min));
    inquiry.ask(
        Request.Decide.charge(old.name(), "the rest", Amounts.of(rest))
            .firstSentAt(world.epochMillis() + STAMP_ERROR_MS),
        answer -> {
          boolean periodEnded =
              answer instanceof Answer.Denied denied
                  && now.limits().stream().anyMatch(u -> u.periodEndMs() <= denied.decidedAtMs());
          boolean overrun =
              keys.stream().anyMatch(key -> key.mayOverrunBetween(readAtMs, world.epochMillis()));
          require(
              answer.status() == Status.ALLOWED || periodEnded || overrun,
              "charging what remained of " + now + " gave " + answer);
        });
  }

  private void checkLimits(Answer answer) {
    List<Answer.Limit> listed = answer instanceof Answer.Limits all ? all.limits() : List.of();
    long from = log.hasChanges() ? log.lostAt() : backup.completeUntil(old.bounds());
    long to = log.hasChanges() ? log.lostAt() : backup.copiedAt();
    for (Answer.Limit limit : listed) {
      SentChanges changes = old.changesOf(new WorkspaceHistory.Limit(limit.name(), limit.spec()));
      require(
          changes.mayHaveSize(limit.size(), from, to),
          limit + " was not in force when the backup or the log ended");
    }
    old.limits()
        .keySet()
        .forEach(
            limit ->
                require(
                    !old.changesOf(limit).mustExist(from, to)
                        || listed.stream().anyMatch(it -> it.name().equals(limit.name())),
                    limit + " is missing from " + answer));
  }

  private void checkGrants() {
    for (WorkspaceHistory.Change change : old.changes()) {
      if (change.request() instanceof Request.Grant grant
          && change.sentAt() / MILLI > world.epochMillis() - RestoredKey.REMEMBERED_MS) {
        inquiry.ask(
            new Request.FindGrants(old.name(), grant.key()),
            answer ->
                checkGrant(
                    change, grant, answer instanceof Answer.Grants all ? all.grants() : List.of()));
      }
    }
  }

  private void checkGrant(
      WorkspaceHistory.Change change, Request.Grant grant, List<Answer.Grant> found) {
    Exchange done = change.acknowledged();
    if (found.isEmpty()) {
      unknownGrants.add(grant);
    }
    if (done != null
        && done.answer() instanceof Answer.Granted granted
        && done.end() < backup.completeUntil(old.bounds())) {
      var wanted =
          new Answer.Grant(grant.name(), grant.key(), grant.amount(), granted.periodStartMs());
      require(found.contains(wanted), wanted + " is missing from " + found);
    } else if (log.hasChanges() && change.doneAt() < log.lostAt()) {
      // Its period may be one that the restore has worked out, by other zone rules.
      require(
          found.size() == 1 && found.getFirst().amount() == grant.amount(),
          grant + " was logged, and the cluster has " + found);
    }
  }

  private void require(boolean condition, String complaint) {
    if (!condition) {
      throw new Violation("restore", old.name() + ": " + complaint);
    }
  }
}
