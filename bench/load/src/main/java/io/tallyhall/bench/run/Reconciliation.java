package io.tallyhall.bench.run;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.AuditedKey;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.load.Lane;
import io.tallyhall.bench.load.UnmeasuredCall;
import io.tallyhall.bench.plan.GroupPlan;
import io.tallyhall.bench.plan.RunPlan;
import io.tallyhall.bench.plan.Tenant;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** After the load: learns the outcome of every key still in doubt or held, then reads all usage. */
final class Reconciliation {
  /** A hold that would take longer than this to expire is released instead. */
  private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int ROUNDS_OF_QUESTIONS = 5;
  private static final int PERIODS_READABLE = 39;

  private final RunPlan plan;
  private final Generator generator;

  Reconciliation(RunPlan plan, Generator generator) {
    this.plan = plan;
    this.generator = generator;
  }

  void settleKeys() throws InterruptedException {
    long latest = generator.now() + LONGEST_WAIT_NANOS;
    List<Long> expiries =
        generator.onLanes(
            lane ->
                lane.recorder.openKeys().stream()
                    .mapToLong(AuditedKey::expiresBy)
                    .filter(at -> at <= latest)
                    .reduce(0, Math::max));
    generator.sleepUntil(Collections.max(expiries) / 1e9);
    for (int round = 0; round < ROUNDS_OF_QUESTIONS; round++) {
      generator.run(
          lane ->
              lane.recorder.openKeys().stream()
                  .flatMap(auditedKey -> ask(lane, auditedKey))
                  .iterator());
    }
  }

  /** The part that finishes last reads shared workspaces after all others' calls have ended. */
  void readUsage() {
    generator.runForTenants(this::reads);
  }

  private static Stream<UnmeasuredCall> ask(Lane lane, AuditedKey auditedKey) {
    Request.Decide question = auditedKey.question();
    if (question == null) {
      return Stream.of();
    }
    auditedKey.sent(question, lane.now());
    return Stream.of(
        new UnmeasuredCall(
            question,
            (answer, sentAt, now) -> {
              auditedKey.answered(question, answer, sentAt, now);
              if (answer instanceof Answer.Retry) {
                throw UnmeasuredCall.failure(question, answer);
              }
            }));
  }

  private Stream<UnmeasuredCall> reads(Lane lane, GroupPlan group, Tenant tenant) {
    double nowS = lane.now() / 1e9;
    Set<Long> instants = new TreeSet<>();
    for (int limit = 0; limit < group.group.limits().size(); limit++) {
      LimitSpec spec = group.specs.get(limit);
      long anchorMs = requireNonNull(spec.anchorMs());
      if (spec.isEndless()) {
        continue;
      }
      if (spec.period() == PeriodKind.MINUTE) {
        long minutes = Math.floorDiv(plan.epochMs(nowS) - anchorMs, 60_000);
        LongStream.range(0, PERIODS_READABLE)
            .map(back -> anchorMs + (minutes - back) * 60_000 - 1)
            .filter(at -> at >= plan.epochMs(0))
            .forEach(instants::add);
      } else if (anchorMs >= plan.epochMs(0)) {
        instants.add(anchorMs - 1);
      }
    }
    Set<Request> reads = new LinkedHashSet<>();
    instants.forEach(at -> reads.add(new Request.ReadUsage(tenant.workspace(), at)));
    reads.add(new Request.ReadUsage(tenant.workspace(), null));
    group.parties.followed().forEach(party -> reads.addAll(party.usageReads(tenant.workspace())));
    return reads.stream().map(read -> read(lane, tenant, read));
  }

  private static UnmeasuredCall read(Lane lane, Tenant tenant, Request read) {
    return UnmeasuredCall.expecting(
        Status.OK,
        read,
        (answer, sentAt, now) ->
            lane.recorder.readAtEnd(tenant.audited, read, answer, sentAt, now));
  }
}
