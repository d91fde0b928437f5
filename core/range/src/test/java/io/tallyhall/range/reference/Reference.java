package io.tallyhall.range.reference;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Takes a customer's steps one at a time, and says what the manual lets the customer see. */
public final class Reference {
  private final Limits limits = new Limits();
  private final Map<String, Job> jobs = new HashMap<>();
  private Step.@Nullable Change pending;
  private long nowMs;

  /** Returns the answer's status and amounts. */
  public String take(Step step) {
    limits.isSplit |= step == Step.Aside.SPLIT;
    String answer = answer(step);
    limits.lookForAlerts();
    return answer;
  }

  public DueAlerts alerts() {
    return limits.alerts;
  }

  private String answer(Step step) {
    return switch (step) {
      case Step.Spend it -> job(it.key()).spend(it, nowMs);
      case Step.Reserve it -> job(it.key()).reserve(it, nowMs);
      case Step.Report it -> job(it.key()).report(it, nowMs);
      case Step.Commit it -> job(it.key()).commit(it, nowMs);
      case Step.Release it -> job(it.key()).release();
      case Step.Refund it -> job(it.key()).refund(it.amount(), nowMs);
      case Step.Grant it -> grant(it);
      case Step.TakeBack it -> limits.wallet(it.name()).takeBack(it.key());
      case Step.Put it -> limits.put(it.terms(), it.replace(), nowMs);
      case Step.Delete it -> limits.delete(it.name());
      case Step.Resize it -> limits.override(it, nowMs);
      case Step.Change it -> change(it);
      case Step.Leave _ -> leave();
      case Step.Wait it -> waitUntil(it.untilMs() + Step.LATENESS_MS);
      case Step.Aside _ -> "ok";
    };
  }

  public Figures read() {
    return limits.read(nowMs);
  }

  private Job job(String key) {
    return jobs.computeIfAbsent(key, _ -> new Job(limits));
  }

  private String grant(Step.Grant grant) {
    if (limits.named(grant.name()) == null) {
      return "not_found";
    }
    limits.wallet(grant.name()).grant(grant.key(), grant.amount(), grant.expiresAtMs());
    return "granted";
  }

  private String change(Step.Change change) {
    limits.isDeleted = false;
    if (change.fromMs() != null) {
      pending = change;
      return "ok";
    }
    if (pending != null
        && ((pending.plan() != null && change.plan() != null)
            || (pending.anchorMs() != null && change.anchorMs() != null))) {
      pending = null;
    }
    limits.change(change, nowMs);
    return "ok";
  }

  private String leave() {
    pending = null;
    return limits.deleteAll();
  }

  /** At one instant, holds end first, then credit, then periods, and then the waiting change. */
  private String waitUntil(long untilMs) {
    while (nowMs < untilMs) {
      long tickMs = Math.min(untilMs, (nowMs / Step.TICK_MS + 1) * Step.TICK_MS);
      nowMs = jobs.values().stream().mapToLong(Job::expiresAtMs).reduce(tickMs, Math::min);
      limits.wallets.values().forEach(wallet -> wallet.noteLive(nowMs));
      jobs.values().stream().filter(job -> job.expiresAtMs() == nowMs).forEach(Job::expire);
      limits.lookForAlerts();
      for (PlainWallet wallet : limits.wallets.values()) {
        wallet.expireCredit(nowMs);
        wallet.endPeriods(nowMs);
      }
      limits.live().forEach(limit -> limit.lastLiveAtMs = nowMs);
      if (pending != null && Long.valueOf(nowMs).equals(pending.fromMs())) {
        limits.wallets.values().forEach(PlainWallet::noteLimit);
        limits.change(pending, nowMs);
        pending = null;
      }
      limits.lookForAlerts();
    }
    return "ok";
  }
}
