package io.tallyhall.bench.load;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.bench.audit.KeyStory;
import io.tallyhall.bench.plan.GroupPlan;
import io.tallyhall.bench.plan.Tenant;
import io.tallyhall.bench.stats.CallKind;
import io.tallyhall.bench.stats.GroupStats;
import io.tallyhall.bench.workload.Client;
import io.tallyhall.bench.workload.Group;
import io.tallyhall.client.LoopClient;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One lane's share of one group: its callers, and what each arrival turns into. */
final class GroupLoad {
  final Lane lane;
  final GroupPlan plan;
  final Client client;
  final List<LoopClient> callers;
  final RandomGenerator draws;
  final GroupStats stats = new GroupStats();

  /** First-time requests under way. */
  long waiting;

  GroupLoad(Lane lane, GroupPlan plan, List<LoopClient> callers, RandomGenerator draws) {
    this.lane = lane;
    this.plan = plan;
    this.client = plan.group.client();
    this.callers = callers;
    this.draws = draws;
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
    } else {
      FirstCall.start(this, tenant, Op.CHARGE, startAt);
    }
  }

  void replay(long startAt) {
    Tenant tenant = plan.pickByHistory(draws);
    String key = plan.historyKey(tenant, draws.nextLong(tenant.history));
    Decide request = Decide.charge(tenant.workspace(), key, plan.historyAmounts);
    new LoadCall(this, CallKind.RESENDS, request, request.position(), startAt) {
      @Override
      void audit(Answer answer, long sentAt, long now) {
        lane.recorder.replayed(tenant.account, key, answer);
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
    return new Decide(
        op,
        tenant.workspace(),
        plan.newKey(tenant, lane.nextKeyNumber(), epochMs),
        plan.amounts(amount, 0),
        holds == null ? 0 : Math.round(holds.ttlS() * 1_000),
        false,
        epochMs);
  }

  void sendOrphan(Tenant tenant, Decide request, long startAt) {
    KeyStory story = lane.recorder.newKey(tenant.account, request.key());
    new KeyedCall(this, CallKind.RESENDS, request, request.position(), story, startAt).start();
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
    for (LoopClient caller : callers) {
      stats.libraryTurnedAway += caller.resender().callsTurnedAway();
      stats.libraryResends += caller.resender().resends();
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
    Decide request = Decide.check(tenant.workspace(), amounts);
    new LoadCall(this, CallKind.READS, request, request.position(), startAt) {
      @Override
      void audit(Answer answer, long sentAt, long now) {
        lane.recorder.checked(tenant.account, amounts, answer, sentAt, now);
      }
    }.start();
  }

  private void readUsage(Tenant tenant, long startAt) {
    Request request = new Request.ReadUsage(tenant.workspace(), null);
    new LoadCall(this, CallKind.READS, request, request.position(), startAt) {
      @Override
      void audit(Answer answer, long sentAt, long now) {
        if (answer instanceof Answer.Usage usage) {
          lane.recorder.read(tenant.account, usage, true, sentAt, now);
        }
      }
    }.start();
  }
}
