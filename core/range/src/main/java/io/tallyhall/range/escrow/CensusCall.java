package io.tallyhall.range.escrow;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.range.leader.LeaderTerm;
import java.util.List;
import java.util.Map;

/**
 * A holder asks home for a census, and gets the same back once it is {@code done}. From cluster
 * format 6.
 *
 * @param limits whose current periods the census must bring to every holder
 */
record CensusCall(String workspace, HolderName holder, long id, List<Integer> limits, boolean done)
    implements EscrowMessage {
  @Override
  public byte[] encode() {
    ByteWriter out = EscrowMessage.start(Type.CENSUS_CALL, workspace);
    holder.address().write(out);
    out.fixed64(id).list(limits, (limit, to) -> to.varint(limit));
    return out.bool(done).toArray();
  }

  static CensusCall readBody(ByteReader in) {
    return new CensusCall(
        in.string(),
        HolderName.at(Position.read(in)),
        in.fixed64(),
        in.list(from -> from.upTo(LimitSet.MAX_LIMITS_EVER)),
        in.bool());
  }

  /** Home's side. Its holder asks again, so only success is told. */
  static final class Listener extends CensusListener {
    private final CensusCall call;
    private final long limitSetVersion;
    private final Runnable ended;

    Listener(LeaderTerm term, Account account, CensusCall call, Runnable ended) {
      super(term);
      this.call = call;
      this.ended = ended;
      limitSetVersion = account.limitSet().version();
    }

    @Override
    protected List<PeriodRef> periodRefs(Account account, long timeMs) {
      // The holder may have heard of a newer limit from a successor of this leader.
      return call.limits.stream()
          .filter(limit -> limit < account.limitSet().limits().size())
          .map(limit -> new PeriodRef(limit, timeMs))
          .toList();
    }

    @Override
    boolean tryAnswer(Account account, Census census, long timeMs, Map<Object, Answer> given) {
      if (account.settledVersion() < limitSetVersion
          || !hasPeriods(account, timeMs)
          || budgets(account, timeMs).stream().anyMatch(budget -> census.total(budget) == null)) {
        return false;
      }
      term.node()
          .messenger()
          .send(
              call.holder.address(),
              new CensusCall(call.workspace, call.holder, call.id, List.of(), true)
                  .encodeFrom(account));
      ended.run();
      return true;
    }

    @Override
    void refuse(String reason) {
      ended.run();
    }

    @Override
    protected void giveUp() {
      ended.run();
    }

    @Override
    protected void evict() {
      ended.run();
    }
  }
}
