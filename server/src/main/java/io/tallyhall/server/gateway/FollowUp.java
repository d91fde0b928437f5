package io.tallyhall.server.gateway;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.wire.RequestCodec;
import org.jspecify.annotations.Nullable;

/**
 * A call that only this node can finish: a record, a finish-only charge, or a refund.
 *
 * @param takenAtMs by the cluster's time
 * @param unconfirmedToken the hash of its caller's token, if that was in doubt
 * @param inDoubt whether an attempt may have taken effect
 */
public record FollowUp(
    Request.Decide request, long takenAtMs, @Nullable String unconfirmedToken, boolean inDoubt) {
  static FollowUp of(Request.Decide call, @Nullable String unconfirmedToken, long nowMs) {
    Request.Decide request = call.op() == Op.CHARGE ? call.asFinishOnly() : call;
    return new FollowUp(request, nowMs, unconfirmedToken, false);
  }

  /** For a charge that was allowed. */
  FollowUp asRefund() {
    return of(
        Request.Decide.refund(request.workspace(), request.key(), Amounts.NONE), null, takenAtMs);
  }

  FollowUp inDoubtIf(boolean mayHaveTakenEffect) {
    return mayHaveTakenEffect ? new FollowUp(request, takenAtMs, unconfirmedToken, true) : this;
  }

  void write(ByteWriter out) {
    var encoded = new ByteWriter();
    RequestCodec.write(request, encoded);
    out.bytes(encoded.toArray())
        .fixed64(takenAtMs)
        .bool(inDoubt)
        .optional(unconfirmedToken, (hash, to) -> to.string(hash));
  }

  static FollowUp read(ByteReader in) {
    if (!(RequestCodec.read(new ByteReader(in.bytes())) instanceof Request.Decide call)) {
      throw new MalformedException("a follow-up must be a call on a key");
    }
    long takenAtMs = in.fixed64();
    boolean inDoubt = in.bool();
    return new FollowUp(call, takenAtMs, in.optional(ByteReader::string), inDoubt);
  }

  /**
   * A record that may have been billed says how old it is, so that a cluster that has forgotten or
   * lost its key refuses it. So does an old one, whose file may have come back with a copy of the
   * disk.
   */
  FollowUp resumedAt(long nowMs) {
    boolean isOld = nowMs - takenAtMs > FollowUps.PATIENCE_MS;
    if (request.op() != Op.RECORD || !(inDoubt || isOld)) {
      return this;
    }
    var dated =
        new Request.Decide(
            Op.RECORD, request.workspace(), request.key(), request.amounts(), 0, false, takenAtMs);
    return new FollowUp(dated.by(request.party()), takenAtMs, unconfirmedToken, inDoubt);
  }
}
