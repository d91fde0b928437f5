package io.tallyhall.audit.keys;

import io.tallyhall.audit.history.Promise;

/**
 * Ends the judging of a key at its first broken rule, since the later rules rely on the earlier.
 */
final class BrokenKeyRule extends RuntimeException {
  final Promise promise;

  BrokenKeyRule(Promise promise, String detail) {
    super(detail, null, false, false);
    this.promise = promise;
  }
}
