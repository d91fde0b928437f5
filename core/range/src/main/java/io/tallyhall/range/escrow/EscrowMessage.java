package io.tallyhall.range.escrow;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.budget.TransferTotals;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What home and a holder tell each other. */
sealed interface EscrowMessage
    permits EscrowMessage.Notice,
        EscrowMessage.Report,
        ClaimBatch,
        VerdictBatch,
        CensusCall,
        RecountQuestion,
        RecountAnswer,
        SpareCall {
  int FORMAT = 2;

  /** The census number of a message that is neither a question nor its answer. */
  long NO_CENSUS = 0;

  /** The order is part of the wire format. */
  enum Type {
    REPORT,
    NOTICE,
    CLAIMS,
    VERDICTS,
    CENSUS_CALL,
    RUN_OF_CLAIMS,
    /** From cluster format 9, as are the rest. An epoch and another message follow. */
    IN_EPOCH,
    RECOUNT_QUESTION,
    RECOUNT_ANSWER,
    SPARE_CALL
  }

  String workspace();

  byte[] encode();

  /** With the epoch of that account's last recount. Only a holder in the same one heeds it. */
  default byte[] encodeFrom(Account sender) {
    long epoch = sender.fence().epoch();
    return epoch == 0
        ? encode()
        : new ByteWriter()
            .u8(FORMAT)
            .u8(Type.IN_EPOCH.ordinal())
            .varint(epoch)
            .bytes(encode())
            .toArray();
  }

  static long epochOf(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return typeIn(in) == Type.IN_EPOCH ? in.varint() : 0;
  }

  static ByteWriter start(Type type, String workspace) {
    return new ByteWriter(256).u8(FORMAT).u8(type.ordinal()).string(workspace);
  }

  private static Type typeIn(ByteReader in) {
    int format = in.u8();
    if (format != FORMAT) {
      throw new MalformedException("message format " + format + " is unknown to this release");
    }
    return in.oneOf(Type.values());
  }

  static EscrowMessage decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Type type = typeIn(in);
    if (type == Type.IN_EPOCH) {
      in.varint();
      in = new ByteReader(in.bytes());
      type = typeIn(in);
    }
    return switch (type) {
      case IN_EPOCH -> throw new MalformedException("a message has two epochs");
      case RECOUNT_QUESTION -> RecountQuestion.readBody(in);
      case RECOUNT_ANSWER -> RecountAnswer.readBody(in);
      case REPORT -> Report.read(in);
      case NOTICE -> Notice.read(in);
      case CLAIMS -> ClaimBatch.readBody(in);
      case RUN_OF_CLAIMS -> ClaimBatch.readBodyOfRun(in);
      case VERDICTS -> VerdictBatch.readBody(in);
      case SPARE_CALL -> SpareCall.readBody(in);
      case CENSUS_CALL -> CensusCall.readBody(in);
    };
  }

  /** One budget in a notice: all that home has ever given the holder, and home's round. */
  record Funding(int limit, Period period, BigInteger given, long round) {
    Budget budget() {
      return new Budget(limit, period.startMs());
    }
  }

  /**
   * From home to a holder.
   *
   * @param limitSet left out once the holder is known to have it
   * @param census the census that this notice asks an answer for
   * @param usage what usage alone leaves of each budget
   * @param oldest the oldest that home has of each funded limit whose ended periods it counts; from
   *     cluster format 7
   */
  record Notice(
      String workspace,
      long limitSetVersion,
      @Nullable LimitSet limitSet,
      long timeMs,
      long census,
      List<Funding> fundings,
      Proof usage,
      Recall recall,
      List<Budget> oldest)
      implements EscrowMessage {

    long keptAtHomeFromMs(int limit) {
      return oldest.stream()
          .filter(budget -> budget.limit() == limit)
          .mapToLong(Budget::periodStartMs)
          .findAny()
          .orElse(Answer.NEVER);
    }

    @Override
    public byte[] encode() {
      ByteWriter out = start(Type.NOTICE, workspace).varint(limitSetVersion).bool(limitSet != null);
      if (limitSet != null) {
        limitSet.write(out);
      }
      out.varint(timeMs)
          .fixed64(census)
          .list(
              fundings,
              (funding, to) -> {
                funding.period().write(to.varint(funding.limit()));
                TransferTotals.writeTotal(funding.given(), to);
                to.varint(funding.round());
              });
      usage.write(out);
      boolean goesOn = !oldest.isEmpty() || recall.endsThroughMs() != 0;
      recall.write(out, !goesOn);
      if (goesOn) {
        out.list(oldest, Budget::write);
      }
      if (recall.endsThroughMs() != 0) {
        out.varint(recall.endsThroughMs());
      }
      return out.toArray();
    }

    private static Notice read(ByteReader in) {
      Notice notice =
          new Notice(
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
                          from.varint())),
              Proof.read(in),
              Recall.read(in),
              in.remaining() == 0 ? List.of() : in.list(Budget::read));
      return in.remaining() == 0 ? notice : notice.recallingEndsThrough(in.varint());
    }

    private Notice recallingEndsThrough(long endsThroughMs) {
      var more = new Recall(recall.throughMs(), recall.censusNanos(), endsThroughMs);
      return new Notice(
          workspace, limitSetVersion, limitSet, timeMs, census, fundings, usage, more, oldest);
    }
  }

  /**
   * One budget in a report.
   *
   * @param counters with each pending claim as an open hold, since it too keeps a period from being
   *     final
   * @param want how much the holder would like to have free
   */
  record BudgetStatus(
      Budget budget, BudgetCounters counters, TransferTotals link, long round, long want) {}

  /**
   * From a holder to home.
   *
   * @param last the end of the holder's range
   * @param census the census that this report answers
   * @param noExpiryBeforeMs of its holds and claims, if it answers for a gathered budget
   * @param expiries in the answer to a census
   */
  record Report(
      String workspace,
      HolderName holder,
      Position last,
      long limitSetVersion,
      long timeMs,
      long census,
      List<BudgetStatus> statuses,
      long noExpiryBeforeMs,
      ExpiryOutlook expiries,
      long freeHeapBytes)
      implements EscrowMessage {
    /** Only an answer to a census tells the free heap, from cluster format 9. */
    static final long UNTOLD = -1;

    Bounds bounds() {
      return new Bounds(holder.first(), last);
    }

    @Override
    public byte[] encode() {
      ByteWriter out = start(Type.REPORT, workspace);
      new Bounds(holder.address(), last).write(out);
      out.varint(limitSetVersion)
          .varint(timeMs)
          .fixed64(census)
          .list(
              statuses,
              (status, to) -> {
                status.budget().write(to);
                status.counters().write(to);
                status.link().write(to);
                to.varint(status.round()).varint(status.want());
              });
      out.varint(noExpiryBeforeMs);
      if (!expiries.equals(ExpiryOutlook.UNTOLD) || freeHeapBytes != UNTOLD) {
        expiries.write(out);
      }
      if (freeHeapBytes != UNTOLD) {
        out.varint(freeHeapBytes);
      }
      return out.toArray();
    }

    private static Report read(ByteReader in) {
      String workspace = in.string();
      Bounds fromAddress = Bounds.read(in);
      return new Report(
          workspace,
          HolderName.at(fromAddress.first()),
          fromAddress.last(),
          in.varint(),
          in.varint(),
          in.fixed64(),
          in.list(
              from ->
                  new BudgetStatus(
                      Budget.read(from),
                      BudgetCounters.read(from),
                      TransferTotals.read(from),
                      from.varint(),
                      from.varint())),
          in.varint(),
          in.remaining() == 0 ? ExpiryOutlook.UNTOLD : ExpiryOutlook.read(in),
          in.remaining() == 0 ? UNTOLD : in.varint());
    }
  }
}
