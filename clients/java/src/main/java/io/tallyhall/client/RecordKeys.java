package io.tallyhall.client;

import static io.tallyhall.client.Reservation.recordKey;

import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import org.jspecify.annotations.Nullable;

/** The keys of a scope's records, each derived from the one before. Its keeper guards it. */
final class RecordKeys {
  private String last;

  /** Where later work goes, once a log has named its key. */
  private @Nullable String promised;

  RecordKeys(String holdKey) {
    last = holdKey;
  }

  String takeNext() {
    last = recordKey(last);
    return last;
  }

  /** Lies beyond any key that a call under way may take. */
  String promiseForRest() {
    if (promised == null) {
      promised = recordKey(recordKey(recordKey(last)));
    }
    return promised;
  }

  String takeForRest() {
    last = takePromisedOr(recordKey(last));
    return last;
  }

  /** Not a derived one, since the call under way may still take those. */
  String takeForUnsentRest() {
    return takePromisedOr(TallyhallClient.newKey());
  }

  /** Whoever makes a lost commit later may need its record key. */
  void lost(Request.Decide call) {
    if (call.op() == Op.COMMIT) {
      last = recordKey(call.key());
    }
  }

  private String takePromisedOr(String otherwise) {
    String key = promised != null ? promised : otherwise;
    promised = null;
    return key;
  }
}
