package io.tallyhall.bench.load;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.audit.AuditedKey;
import io.tallyhall.bench.plan.Tenant;
import io.tallyhall.bench.stats.CallKind;
import io.tallyhall.bench.workload.Client;
import io.tallyhall.bench.workload.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A first-time charge, reservation or record, and what follows it: resends, and a commit or
 * release.
 */
final class FirstCall extends KeyedCall {
  /** A resend to make some time after the decision. */
  private record FollowUp(Decide request, long delayNanos) {}

  private List<FollowUp> followUps = List.of();
  private @Nullable Settlement settlement;
  private @Nullable ReportStream stream;
  private boolean resentEvenIfUndecided;

  private FirstCall(GroupLoad load, Decide request, AuditedKey auditedKey, long startAt) {
    super(load, CallKind.DECISIONS, request, request.position(), auditedKey, startAt);
  }

  /** Makes all the request's draws now, so that they do not depend on the order of answers. */
  static void start(GroupLoad load, Tenant tenant, Op op, long startAt) {
    Group.Holds holds = load.holdsOf(op);
    RandomGenerator draws = load.draws;
    long amount = load.plan.group.amount().draw(draws);
    long size = holds == null ? amount : amount + holds.extra().draw(draws);
    long asked = holds != null && holds.grow() ? size / 2 : size;
    Decide request = load.newRequest(tenant, op, asked, startAt);
    AuditedKey auditedKey = load.lane.recorder.newKey(tenant.audited.metBy(request.party()));
    FirstCall call = new FirstCall(load, request, auditedKey, startAt);
    if (holds != null) {
      call.planSettlement(holds, amount, size);
    }
    List<Client.Resend> resends = load.client.resendList();
    for (int i = 0; i < resends.size(); i++) {
      if (draws.nextDouble() < resends.get(i).share()) {
        call.planResend(resends.get(i), tenant, asked, startAt);
      }
    }
    load.waiting++;
    load.stats.arrivals.count(startAt);
    load.stats.firstSends.count(call.start());
  }

  @Override
  void gaveUp() {
    if (stream != null) {
      auditedKey.endStream();
    }
    if (!resentEvenIfUndecided) {
      auditedKey.abandon();
    }
  }

  @Override
  void ended(long now) {
    load.waiting--;
    load.stats.endings.count(now);
  }

  @Override
  void decided(Answer answer, boolean afterRefusal, long now) {
    Lane lane = load.lane;
    load.stats.decisions.count(now);
    load.stats.timedDecisions += now >= lane.warmupNanos && now < lane.endNanos ? 1 : 0;
    if (afterRefusal) {
      load.stats.lastRefusedDecidedAt = now;
    }
    if (settlement != null && answer.status() == Status.ALLOWED) {
      settlement.holdGranted(now);
    } else if (stream != null && answer.status() == Status.ALLOWED) {
      stream.holdGranted(now);
    } else if (stream != null) {
      auditedKey.endStream();
    }
    for (int i = 0; i < followUps.size(); i++) {
      resendAt(now + followUps.get(i).delayNanos(), followUps.get(i).request());
    }
  }

  private void planSettlement(Group.Holds holds, long amount, long size) {
    double fate = load.draws.nextDouble();
    long delayNanos = Lane.nanos((double) holds.holdMs().draw(load.draws));
    Op end =
        fate < holds.commit()
            ? Op.COMMIT
            : fate < holds.commit() + holds.release() ? Op.RELEASE : null;
    if (holds.reportMs() != null) {
      long everyNanos = Lane.nanos(holds.reportMs());
      stream = new ReportStream(this, end, amount, holds.grow() ? size : 0, delayNanos, everyNanos);
    } else if (end != null) {
      settlement = new Settlement(this, end, amount, delayNanos);
    }
  }

  private void planResend(Client.Resend resend, Tenant tenant, long asked, long startAt) {
    long delayNanos = Lane.nanos((double) resend.delayMs().draw(load.draws));
    long afterSending = load.lane.now() + delayNanos;
    // A record has no finish-only form, so it is resent plainly.
    switch (decide.op() == Op.RECORD && resend.kind() != Client.ResendKind.CHANGED
        ? Client.ResendKind.BLIND
        : resend.kind()) {
      case BLIND -> then(decide, delayNanos);
      case CHANGED -> then(decide.withAmounts(load.plan.amounts(asked, 1)), delayNanos);
      case FINISH_ONLY -> {
        resentEvenIfUndecided = true;
        resendAt(afterSending, decide.asFinishOnly());
      }
      case ORPHAN -> {
        Decide orphan = load.newRequest(tenant, decide.op(), asked, startAt).asFinishOnly();
        load.unlessOver(afterSending, () -> load.sendOrphan(tenant, orphan, afterSending));
      }
    }
  }

  private void resendAt(long at, Decide request) {
    load.unlessOver(
        at, () -> new KeyedCall(load, CallKind.RESENDS, request, position, auditedKey, at).start());
  }

  private void then(Decide request, long delayNanos) {
    if (followUps.isEmpty()) {
      followUps = new ArrayList<>(2);
    }
    followUps.add(new FollowUp(request, delayNanos));
  }
}
