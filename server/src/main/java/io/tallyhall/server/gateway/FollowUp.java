package io.tallyhall.server.gateway;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.wire.RequestCodec;

/**
 * A call that takes back the charge of a request that was not served: a finish-only charge, or the
 * refund that follows one that was allowed. Any node may repeat it at any time. Release 0.7.0 also
 * stored records.
 *
 * @param takenAtMs by the clock of the node that took it
 */
record FollowUp(Request.Decide request, long takenAtMs) {
  /** For a charge that may or may not have been made. */
  static FollowUp withdrawing(Request.Decide charge) {
    return new FollowUp(charge.asFinishOnly(), System.currentTimeMillis());
  }

  /** For a charge that was allowed. */
  FollowUp asRefund() {
    return new FollowUp(
        Request.Decide.refund(request.workspace(), request.key(), Amounts.NONE), takenAtMs);
  }

  /**
   * Says how old the call is, so that the cluster tells if it may have forgotten the key. A record
   * that 0.7.0 stored would otherwise be billed twice, and a charge would stay billed in silence.
   */
  Request.Decide dated() {
    return request.op() == Op.REFUND ? request : request.firstSentAt(takenAtMs);
  }

  /** Only 0.7.0 reads the two flags: that the call may have been sent, and that it has no token. */
  void write(ByteWriter out) {
    var encoded = new ByteWriter();
    RequestCodec.write(request, encoded);
    out.bytes(encoded.toArray()).fixed64(takenAtMs).bool(true).bool(false);
  }

  static FollowUp read(ByteReader in) {
    if (!(RequestCodec.read(new ByteReader(in.bytes())) instanceof Request.Decide call)) {
      throw new MalformedException("a follow-up must be a call on a key");
    }
    long takenAtMs = in.fixed64();
    var _ = in.bool();
    var _ = in.optional(ByteReader::string);
    return new FollowUp(call, takenAtMs);
  }
}
