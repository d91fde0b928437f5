package io.tallyhall.range.escrow;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.TransferTotals;
import io.tallyhall.ledger.budget.Units;
import io.tallyhall.ledger.plan.LimitSet;
import io.tallyhall.ledger.plan.Period;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What home and a holder tell each other. */
sealed interface EscrowMessage {
  int FORMAT = 2;

  /** The census number of a message that is neither a question nor its answer. */
  long NO_CENSUS = 0;

  String workspace();

  byte[] encode();

  static EscrowMessage decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int format = in.u8();
    if (format != FORMAT) {
      throw new MalformedException("message format " + format + " is unknown to this release");
    }
    return in.bool() ? Notice.read(in) : Report.read(in);
  }

  /**
   * One budget in a notice; on {@code recall} the holder returns what its parked requests leave.
   */
  record Funding(int limit, Period period, BigInteger given, boolean recall) {
    Budget budget() {
      return new Budget(limit, period.startMs());
    }
  }

  /**
   * From home to a holder.
   *
   * @param plan left out once the holder is known to have it
   * @param census the census that this notice asks an answer for
   * @param latest the last complete census
   * @param covered the holder's requests that were parked before {@code latest} began
   */
  record Notice(
      String workspace,
      long planVersion,
      @Nullable LimitSet plan,
      long timeMs,
      long census,
      List<Funding> fundings,
      Census latest,
      Ticket covered)
      implements EscrowMessage {
    @Override
    public byte[] encode() {
      ByteWriter out =
          new ByteWriter(256)
              .u8(FORMAT)
              .bool(true)
              .string(workspace)
              .varint(planVersion)
              .bool(plan != null);
      if (plan != null) {
        plan.write(out);
      }
      out.varint(timeMs)
          .fixed64(census)
          .list(
              fundings,
              (funding, to) -> {
                funding.period().write(to.varint(funding.limit()));
                TransferTotals.writeTotal(funding.given(), to);
                to.bool(funding.recall());
              });
      latest.write(out);
      covered.write(out);
      return out.toArray();
    }

    private static Notice read(ByteReader in) {
      return new Notice(
          in.string(),
          in.varint(),
          in.bool() ? LimitSet.read(in) : null,
          in.varint(),
          in.fixed64(),
          in.list(
              from ->
                  new Funding(
                      from.upTo(LimitSet.MAX_LIMITS_EVER),
                      Period.read(from),
                      TransferTotals.readTotal(from),
                      from.bool())),
          Census.read(in),
          Ticket.read(in));
    }
  }

  /** One budget in a report; {@code want} is how much the holder would like to have free. */
  record BudgetStatus(Budget budget, BudgetCounters counters, TransferTotals link, long want) {}

  /** A parked request, which is funded on all its limits or on none. */
  record Claim(long sinceMs, List<Units> needs) {}

  /**
   * From a holder to home.
   *
   * @param bounds from the holder's name to the end of its range
   * @param census the census that this report answers
   * @param ticket the requests parked so far
   */
  record Report(
      String workspace,
      Bounds bounds,
      long planVersion,
      long timeMs,
      long census,
      List<BudgetStatus> statuses,
      List<Claim> claims,
      Ticket ticket)
      implements EscrowMessage {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter(256).u8(FORMAT).bool(false).string(workspace);
      bounds.write(out);
      out.varint(planVersion)
          .varint(timeMs)
          .fixed64(census)
          .list(
              statuses,
              (status, to) -> {
                status.budget().write(to);
                status.counters().write(to);
                status.link().write(to);
                to.varint(status.want());
              });
      out.list(claims, (claim, to) -> to.varint(claim.sinceMs()).list(claim.needs(), Units::write));
      ticket.write(out);
      return out.toArray();
    }

    private static Report read(ByteReader in) {
      return new Report(
          in.string(),
          Bounds.read(in),
          in.varint(),
          in.varint(),
          in.fixed64(),
          in.list(
              from ->
                  new BudgetStatus(
                      Budget.read(from),
                      BudgetCounters.read(from),
                      TransferTotals.read(from),
                      from.varint())),
          in.list(from -> new Claim(from.varint(), from.list(Units::read))),
          Ticket.read(in));
    }
  }
}
