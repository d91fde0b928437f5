package io.tallyhall.simulation.backup;

import static io.tallyhall.simulation.world.World.MILLI;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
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

  private @Nullable RestoredLineItems lineItems;
  private final List<RestoredUsage> usages;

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
    usages =
        Stream.concat(
                Stream.of(Per.WORKSPACE),
                old.limits().keySet().stream().map(limit -> limit.spec().per()))
            .distinct()
            .flatMap(level -> old.partiesOf(level).stream())
            .map(party -> new RestoredUsage(world, old, keys, origin, party))
            .toList();
  }

  /** For while the restore runs, or after it was interrupted. */
  public void resendAKey(SeededRandom random, AtomicInteger mayBeAnswered) {
    if (!keys.isEmpty()) {
      mayBeAnswered.incrementAndGet();
      random.pick(keys).resendEarly(inquiry, mayBeAnswered::decrementAndGet);
    }
  }

  public void checkKeysAndLimits(Restore.Result restore) {
    keys.forEach(
        key -> key.check(inquiry, restore.endedHolds() > 0, world.epochMillis() + CHECK_MS));
    inquiry.ask(new Request.ListLimits(old.name()), this::checkLimits);
    checkGrants();
    checkOverrides();
  }

  /** Once the keys have answered. */
  public void checkUsage(Restore.Result restore) {
    usages.forEach(usage -> usage.check(inquiry, restore, unknownGrants));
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
    Inquiry.readAllLevels(
        inquiry::ask,
        old.name(),
        spender(),
        read -> {
          if (read instanceof Answer.Usage now && !now.limits().isEmpty()) {
            spend(now, readAtMs);
          }
        });
  }

  private Party spender() {
    return old.partiesOf(Per.MEMBER).stream().findFirst().orElse(Party.of("newcomer", "key0"));
  }

  private void spend(Answer.Usage now, long readAtMs) {
    Map<String, Long> rest = new TreeMap<>();
    now.limits().forEach(row -> rest.merge(row.meter(), row.remaining(), Math::min));
    boolean takesCharges =
        old.limits().keySet().stream().noneMatch(limit -> limit.spec().isConcurrent());
    Request.Decide all =
        takesCharges
            ? Request.Decide.charge(old.name(), "the rest", Amounts.of(rest))
            : Request.Decide.reserve(old.name(), "the rest", Amounts.of(rest), 1);
    inquiry.ask(
        all.by(spender()).firstSentAt(world.epochMillis() + STAMP_ERROR_MS),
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

  /** The last override of a counter must stand, if its limit has stood since. */
  private void checkOverrides() {
    Map<List<Object>, WorkspaceHistory.Change> last = new LinkedHashMap<>();
    long from = log.hasChanges() ? log.lostAt() : backup.completeUntil(old.bounds());
    long to = log.hasChanges() ? log.lostAt() : backup.copiedAt();
    old.overrides().stream()
        .filter(it -> it.sentAt() < to)
        .forEach(it -> last.put(List.of(it.limitName(), ((SetOverride) it.request()).party()), it));
    for (WorkspaceHistory.Change change : last.values()) {
      var override = (SetOverride) change.request();
      Long size = override.size();
      boolean stood =
          old.limits().entrySet().stream()
              .anyMatch(
                  it ->
                      it.getKey().name().equals(override.name())
                          && it.getValue().mustExist(change.sentAt(), to));
      if (size != null && change.doneAt() < from && stood) {
        world.reached("restored override checked");
        inquiry.ask(
            new ReadSubject(old.name(), override.party(), null),
            answer ->
                require(
                    answer instanceof Answer.Usage usage
                        && usage.limits().stream()
                            .anyMatch(
                                row ->
                                    row.name().equals(override.name()) && row.nextLimit() == size),
                    override + " is lost: " + answer));
      }
    }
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
