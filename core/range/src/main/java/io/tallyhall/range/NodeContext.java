package io.tallyhall.range;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Position;
import io.tallyhall.api.Route;
import io.tallyhall.platform.AgreedClock;
import io.tallyhall.platform.Environment;
import io.tallyhall.range.leader.AlertLine;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.range.leader.MemoryGuard;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.replication.RangeMessenger;
import io.tallyhall.replication.StateBudget;
import io.tallyhall.storage.KeyRecords;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The part of {@link LeaderContext} that outlasts a turn. */
final class NodeContext extends TurnScheduler {
  private final RandomGenerator random;
  private final KeyRecords records;
  private final RangeMessenger messenger;
  private final IntSupplier clusterFormat;
  private final LongSupplier clusterId;
  private final RangeService service;
  private final AlertLine alerts;
  private @Nullable MemoryGuard memory;
  private int expiringAtOnce;

  NodeContext(
      Environment environment,
      AgreedClock agreedClock,
      KeyRecords records,
      EntryEffects entryEffects,
      RangeMessenger messenger,
      IntSupplier clusterFormat,
      LongSupplier clusterId,
      RangeService service) {
    super(environment, agreedClock);
    this.random = environment.random();
    this.records = new LeadersRecords(records, entryEffects, containment());
    this.messenger =
        (to, message) ->
            entryEffects.afterEntry(containment().forLeader(() -> messenger.send(to, message)));
    this.clusterFormat = clusterFormat;
    this.clusterId = clusterId;
    this.service = service;
    alerts = new AlertLine(environment.alerts(), containment(), this::nanos);
  }

  void start(StateBudget budget, int mostExpiringAtOnce) {
    memory = new MemoryGuard(budget);
    expiringAtOnce = mostExpiringAtOnce;
  }

  @Override
  public int clusterFormat() {
    return clusterFormat.getAsInt();
  }

  @Override
  public long clusterId() {
    return clusterId.getAsLong();
  }

  @Override
  public int ledRanges() {
    return Math.max(1, service.ledCount());
  }

  @Override
  public MemoryGuard memory() {
    return requireNonNull(memory);
  }

  @Override
  public int expiringAtOnce() {
    return expiringAtOnce;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public KeyRecords records() {
    return records;
  }

  @Override
  public @Nullable Route route(Position position) {
    return service.route(position);
  }

  @Override
  public RangeMessenger messenger() {
    return messenger;
  }

  @Override
  public void keepTicking(long range) {
    service.keepTicking(range);
  }

  @Override
  public void redispatch(RangeAttempt attempt) {
    soonForNoLeader(() -> service.dispatchAgain(attempt.anew()));
  }

  @Override
  public AlertLine alerts() {
    return alerts;
  }
}
