package io.tallyhall.client;

import static io.tallyhall.client.Reservation.recordKey;

import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import org.jspecify.annotations.Nullable;

/** The keys of a scope's records, each derived from the one before. Its keeper guards it. */
final class RecordKeys {
  private String last;

  /** Where later work goes, once the log's lines have been read. */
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

  /** What {@link #takeForRest} will give if that call is {@link #lost}. */
  String ofRestAfterLosing(Request.@Nullable Decide call) {
    return promised != null ? promised : recordKey(lastAfterLosing(call));
  }

  void lost(Request.Decide call) {
    last = lastAfterLosing(call);
  }

  /** Whoever makes a lost commit later may need its record key. */
  private String lastAfterLosing(Request.@Nullable Decide call) {
    return call != null && call.op() == Op.COMMIT ? recordKey(call.key()) : last;
  }

  private String takePromisedOr(String otherwise) {
    String key = promised != null ? promised : otherwise;
    promised = null;
    return key;
  }
}
