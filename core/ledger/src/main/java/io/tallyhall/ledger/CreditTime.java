package io.tallyhall.ledger;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Period;
import java.util.List;

/**
 * The instant as of which a {@link CreditCommand} applies, from cluster format 7.
 *
 * @param idleRuns the gaps up to then that roll over, by the leader's calendar
 */
public record CreditTime(long timeMs, List<IdleRun> idleRuns) {
  /** Moves only what has come free since the credit was last settled. */
  static final CreditTime UNCHANGED = new CreditTime(0, List.of());

  /** So many periods, none of them stored, make up that span. */
  public record IdleRun(Period span, long periods) {
    private void write(ByteWriter out) {
      span.write(out.varint(periods));
    }

    private static IdleRun read(ByteReader in) {
      long periods = in.varint();
      return new IdleRun(Period.read(in), periods);
    }
  }

  void write(ByteWriter out) {
    out.varint(timeMs).list(idleRuns, IdleRun::write);
  }

  static CreditTime read(ByteReader in) {
    return new CreditTime(in.varint(), in.list(IdleRun::read));
  }
}
