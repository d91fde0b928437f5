package io.tallyhall.bench.run;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.audit.AuditedKey;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.load.Lane;
import io.tallyhall.bench.load.UnmeasuredCall;
import io.tallyhall.bench.plan.GroupPlan;
import io.tallyhall.bench.plan.Tenant;
import io.tallyhall.bench.workload.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Charges keys beside the measured load, and then refunds each allowed one twice. */
final class RefundEvent {
  private record Charged(String key, long decidedAtMs) {}

  private final Event.Refund event;
  private final String prefix = "refund-" + UUID.randomUUID() + "-";

  /** A workspace's calls are all on one lane. */
  private final Map<Tenant, List<Charged>> charged = new ConcurrentHashMap<>();

  RefundEvent(Event.Refund event) {
    this.event = event;
  }

  void run(Generator generator) {
    generator.runForTenants(
        (lane, group, tenant) ->
            group.group.name().equals(event.group()) && group.keeps(tenant)
                ? IntStream.range(0, event.keys())
                    .mapToObj(i -> charge(lane, tenant, prefix + i, amountsIn(group)))
                : Stream.of());
    generator.runForTenants(
        (_, group, tenant) ->
            charged.getOrDefault(tenant, List.of()).stream()
                .map(key -> refund(tenant, key, amountsIn(group))));
    // The audit is not told of these, so it finds the room if one counts again.
    generator.runForTenants(
        (_, group, tenant) ->
            charged.getOrDefault(tenant, List.of()).stream()
                .map(
                    key ->
                        UnmeasuredCall.expecting(
                            Status.REFUNDED,
                            Request.Decide.refund(tenant.workspace(), key.key, amountsIn(group)),
                            (_, _, _) -> {})));
  }

  private Amounts amountsIn(GroupPlan group) {
    return Amounts.of(group.specs.get(event.limit()).meter(), event.amount());
  }

  private UnmeasuredCall charge(Lane lane, Tenant tenant, String key, Amounts amounts) {
    Request.Decide charge = Request.Decide.charge(tenant.workspace(), key, amounts);
    AuditedKey audited = lane.recorder.newKey(tenant.audited);
    audited.sent(charge, lane.now());
    long resendsBefore = lane.unmeasuredResends();
    return new UnmeasuredCall(
        charge,
        (answer, sentAt, now) -> {
          if (lane.unmeasuredResends() > resendsBefore) {
            // The answer may be the replay of an attempt that got none.
            audited.sent(charge, sentAt);
          }
          audited.answered(charge, answer, sentAt, now);
          if (answer instanceof Answer.Allowed allowed) {
            charged
                .computeIfAbsent(tenant, _ -> new ArrayList<>())
                .add(new Charged(key, allowed.decidedAtMs()));
          }
        });
  }

  private static UnmeasuredCall refund(Tenant tenant, Charged key, Amounts amounts) {
    return UnmeasuredCall.expecting(
        Status.REFUNDED,
        Request.Decide.refund(tenant.workspace(), key.key, Amounts.NONE),
        (answer, sentAt, now) ->
            tenant.audited.refund(
                amounts, key.decidedAtMs, ((Answer.Refunded) answer).decidedAtMs(), sentAt, now));
  }
}
