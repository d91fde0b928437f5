package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request.Decide;

/** A scope's final report or record, with the reserve that says whose work it is. */
record Bill(Decide call, Decide reserve) {
  static Decide record(Decide reserve, String key, Amounts work) {
    return Decide.record(reserve.workspace(), key, work)
        .by(reserve.party())
        .labelled(reserve.labels());
  }

  /** What bills the work if the hold is gone. */
  Decide asRecord() {
    return call.isFinal()
        ? record(reserve, RecordKey.of(call.key()), call.amounts())
            .firstSentAt(call.firstSentAtMs())
        : call;
  }

  /** A report has no place for a party or labels. */
  @Override
  public String toString() {
    return call.isFinal() && reserve.hasOptions()
        ? call + ", or if its hold is gone " + asRecord()
        : call.toString();
  }
}
