package io.tallyhall.bench.load;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.audit.AuditedKey;
import io.tallyhall.bench.caller.Caller;
import io.tallyhall.bench.caller.JavaCaller;
import io.tallyhall.bench.plan.GroupPlan;
import io.tallyhall.bench.plan.Tenant;
import io.tallyhall.bench.stats.CallKind;
import io.tallyhall.bench.stats.GroupStats;
import io.tallyhall.bench.workload.Client;
import io.tallyhall.bench.workload.Event;
import io.tallyhall.bench.workload.Group;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One lane's share of one group: its callers, and what each arrival turns into. */
final class GroupLoad {
  final Lane lane;
  final GroupPlan plan;
  final Client client;
  final List<Caller> callers;
  final RandomGenerator draws;
  final GroupStats stats = new GroupStats();

  /** First-time requests under way. */
  long waiting;

  /** In a closed loop: how many more arrivals may be under way. */
  private long room;

  private boolean closedLoop;
  private double peakPerS;

  GroupLoad(Lane lane, GroupPlan plan, List<Caller> callers, RandomGenerator draws) {
    this.lane = lane;
    this.plan = plan;
    this.client = plan.group.client();
    this.callers = callers;
    this.draws = draws;
  }

  /** Keeps that many arrivals under way, in place of a rate. */
  void loopClosedAt(long inFlight) {
    closedLoop = true;
    room = inFlight;
  }

  /** Starts what a closed loop has room for. */
  void refill() {
    for (long starts = room; starts > 0; starts--) {
      long now = lane.now();
      if (now < 0 || now >= lane.endNanos) {
        return;
      }
      room--;
      arrive(now);
    }
  }

  void arrivalEnded() {
    if (closedLoop && ++room == 1) {
      lane.loop.execute(this::refill);
    }
  }

  /** The multiple of the file's rate to send, which is {@code share} unless an event changes it. */
  double multipleAt(double timeS, double share, List<Event.RateChange> changes) {
    double multiple = share;
    for (int i = 0; i < changes.size(); i++) {
      Event.RateChange change = changes.get(i);
      if (change.covers(timeS)) {
        multiple = change.factor() * (change instanceof Event.Flood ? peakShare(timeS) : multiple);
      }
    }
    return multiple;
  }

  /** The peak before the first flood, as a multiple of the decisions that the file asks for now. */
  private double peakShare(double timeS) {
    if (peakPerS == 0) {
      peakPerS = Math.max(1, stats.decisions.peak().perS());
    }
    Group.Mix mix = plan.group.mix();
    return peakPerS
        / Math.max(1, plan.group.rate().at(timeS) * (mix.charge() + mix.reserve() + mix.record()));
  }

  void arrive(long startAt) {

    Tenant tenant = plan.pick(startAt / 1e9, draws);
    Group.Mix mix = plan.group.mix();
    double kind = draws.nextDouble();
    if (kind < mix.check()) {
      check(tenant, startAt);
    } else if (kind < mix.check() + mix.usage()) {
      readUsage(tenant, startAt);
    } else if (kind < mix.check() + mix.usage() + mix.reserve()) {
      FirstCall.start(this, tenant, Op.RESERVE, startAt);
    } else if (kind < mix.check() + mix.usage() + mix.reserve() + mix.record()) {
      FirstCall.start(this, tenant, Op.RECORD, startAt);
    } else if (kind < 1 - mix.charge() && mix.putLimit() > 0) {
      putLimit(tenant, startAt);
    } else {
      FirstCall.start(this, tenant, Op.CHARGE, startAt);
    }
  }

  void replay(long startAt) {
    Tenant tenant = plan.pickByHistory(draws);
    String key = plan.historyKey(tenant, draws.nextLong(plan.ownHistory(tenant)));
    Decide request = Decide.charge(tenant.workspace(), key, plan.historyAmounts);
    new LoadCall(this, CallKind.RESENDS, request, request.position(), startAt) {
      @Override
      void audit(Answer answer, long sentAt, long now) {
        lane.recorder.replayed(tenant.audited, key, answer);
      }
    }.start();
  }

  /** Null unless the call is a reservation. */
  Group.@Nullable Holds holdsOf(Op op) {
    return op == Op.RESERVE ? plan.group.holds() : null;
  }

  /** A charge, reservation or record under a fresh key. */
  Decide newRequest(Tenant tenant, Op op, long amount, long startAt) {
    Group.Holds holds = holdsOf(op);
    long epochMs = lane.epochMs(startAt);
    Party party = plan.parties.pick(draws);
    Decide request =
        plan.labelled(
            new Decide(
                op,
                tenant.workspace(),
                plan.parties.keyOf(party, plan.newKey(tenant, lane.nextKeyNumber(), epochMs)),
                plan.amounts(amount, 0),
                holds == null ? 0 : Math.round(holds.ttlS() * 1_000),
                false,
                epochMs));
    return party.isNone() ? request : request.by(party);
  }

  void sendOrphan(Tenant tenant, Decide request, long startAt) {
    AuditedKey auditedKey = lane.recorder.newKey(tenant.audited.metBy(request.party()));
    new KeyedCall(this, CallKind.RESENDS, request, request.position(), auditedKey, startAt).start();
  }

  SecondSample sample(int second) {
    return new SecondSample(
        stats.inSecond(CallKind.DECISIONS, second, lane.warmupNanos / 1e9),
        stats.decisions.inSecond(second),
        stats.refusals.inSecond(second),
        waiting);
  }

  /** Call once. The library's own resends are seen only in its counters. */
  GroupStats finalStats() {
    for (Caller caller : callers) {
      if (caller instanceof JavaCaller java) {
        stats.libraryTurnedAway += java.client().resender().callsTurnedAway();
        stats.libraryResends += java.client().resender().resends();
      }
    }
    return stats;
  }

  /** Resends that fall due after arrivals have stopped are dropped. */
  void unlessOver(long at, Runnable resend) {
    if (at < lane.endNanos) {
      lane.timers.at(at, resend);
    }
  }

  private void check(Tenant tenant, long startAt) {
    Amounts amounts = plan.amounts(plan.group.amount().draw(draws), 0);
    Decide request = Decide.check(tenant.workspace(), amounts).by(plan.parties.pick(draws));
    new LoadCall(this, CallKind.READS, request, request.position(), startAt) {
      @Override
      void audit(Answer answer, long sentAt, long now) {
        lane.recorder.checked(tenant.audited.metBy(request.party()), amounts, answer, sentAt, now);
      }
    }.start();
  }

  /** On a workspace of its own, which the audit does not follow. */
  private void putLimit(Tenant tenant, long startAt) {
    long number = lane.nextKeyNumber();
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.MONTH);
    Request request =
        new Request.PutLimit(
            tenant.workspace() + "-" + number, "tokens", spec, 5_000, null, number);
    new LoadCall(this, CallKind.NEW_LIMITS, request, request.position(), startAt) {
      @Override
      void audit(Answer answer, long sentAt, long now) {
        if (!(answer instanceof Answer.Limit || answer instanceof Answer.Retry)) {
          stats.unexpected.merge(answer.status().name(), 1L, Long::sum);
        }
      }
    }.start();
  }

  private void readUsage(Tenant tenant, long startAt) {
    Request request = new Request.ReadUsage(tenant.workspace(), null);
    new LoadCall(this, CallKind.READS, request, request.position(), startAt) {
      @Override
      void audit(Answer answer, long sentAt, long now) {
        if (answer instanceof Answer.Usage usage) {
          lane.recorder.read(tenant.audited, request, usage, sentAt, now);
        }
      }
    }.start();
  }
}
