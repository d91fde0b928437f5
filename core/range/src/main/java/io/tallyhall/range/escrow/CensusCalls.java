package io.tallyhall.range.escrow;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.range.leader.LeaderContext;
import io.tallyhall.range.leader.LeaderTerm;
import io.tallyhall.range.leader.Waits;
import io.tallyhall.range.leader.Waits.Wait;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A holder's {@link CensusCall}s that wait for home. Each belongs to one attempt in flight. */
final class CensusCalls {
  private static final long RESEND_NANOS = 200_000_000;

  private static final class Waiting {
    final List<Integer> limits;
    final Runnable done;
    final Runnable failed;
    final long sinceNanos;
    long sentAtNanos;

    Waiting(List<Integer> limits, Runnable done, Runnable failed, long sinceNanos) {
      this.limits = limits;
      this.done = done;
      this.failed = failed;
      this.sinceNanos = sinceNanos;
    }
  }

  private final LeaderContext node;
  private final Waits waits;
  private final Holder holder;

  /** The ids are random, so that no answer to another leader is taken for one to this. */
  private final Map<Long, Waiting> byId = new LinkedHashMap<>();

  CensusCalls(LeaderTerm term, Holder holder) {
    node = term.node();
    waits = term.waits();
    this.holder = holder;
  }

  void add(List<Integer> limits, Runnable done, Runnable failed) {
    long id = node.random().nextLong();
    Waiting call = new Waiting(limits, done, failed, node.nanos());
    byId.put(id, call);
    sendOrFail(id, call);
  }

  void receive(CensusCall answer) {
    Waiting call = byId.remove(answer.id());
    if (call != null) {
      call.done.run();
    }
  }

  /** True while any waits. */
  boolean tick() {
    for (long id : List.copyOf(byId.keySet())) {
      Waiting call = byId.get(id);
      if (call != null
          && (holder.account() == null || node.nanos() - call.sentAtNanos >= RESEND_NANOS)) {
        sendOrFail(id, call);
      }
    }
    return !byId.isEmpty();
  }

  private void sendOrFail(long id, Waiting call) {
    Account account = holder.account();
    if (account == null
        || node.nanos() - call.sinceNanos > waits.nanos(Wait.CENSUS_READER, holder.censusNanos())) {
      byId.remove(id);
      call.failed.run();
    } else {
      call.sentAtNanos = node.nanos();
      node.messenger()
          .send(
              holder.home,
              new CensusCall(account.name(), account.holder(), id, call.limits, false)
                  .encodeFrom(account));
    }
  }
}
