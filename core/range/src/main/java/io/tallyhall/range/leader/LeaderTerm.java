package io.tallyhall.range.leader;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.replication.Replica;

/** The parts that all of a leader's work shares, for one range and one Raft term. */
public record LeaderTerm(
    long range,
    LedgerState ledger,
    LeaderContext node,
    TermGuard guard,
    ProposalPipeline pipeline,
    RangeTime time,
    OverdueHolds overdue,
    PromisedMemory promised,
    PeriodOpener periods,
    RangeRefusals refusals,
    Waits waits,
    long firstTicket) {
  public static LeaderTerm begin(Ledger whole, Replica replica, LeaderContext node) {
    LedgerState ledger = whole.state();
    var time = new RangeTime(ledger, replica, node);
    var waits = new Waits();
    var overdue = new OverdueHolds(ledger, time);
    var promised = new PromisedMemory();
    var guard = new TermGuard(node.containment(), replica, ledger.bounds());
    var pipeline =
        new ProposalPipeline(whole, replica, node, guard, time, waits, overdue, promised);
    PeriodOpener periods = new PeriodOpener(pipeline, time, node.calendar());
    return new LeaderTerm(
        replica.group(),
        ledger,
        node,
        guard,
        pipeline,
        time,
        overdue,
        promised,
        periods,
        new RangeRefusals(node),
        waits,
        node.tickets().next(node.nanos()));
  }

  /** Whether that position's workspace awaits a recount here, or will after the next entry. */
  public boolean isFenced(Position position) {
    return ledger.accounts().isFenced(position)
        || (ledger.lossMark().awaitsStamp()
            && node.usesFormat9()
            && ledger.accounts().sharingHash(position).stream().anyMatch(Account::isShared));
  }

  /** Whether a new key's record would fit here, and on enough of the followers. */
  public boolean hasRoomFor(Position position) {
    return node.records().hasRoomFor(position) && node.memory().followersTakeNewKeys(range);
  }
}
