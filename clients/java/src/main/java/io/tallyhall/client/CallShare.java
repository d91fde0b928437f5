package io.tallyhall.client;

import io.tallyhall.api.Amounts;

/**
 * What one call of a model adds to its scope.
 *
 * @param least the part of the estimate that its usage cannot fall below
 */
record CallShare(Amounts counted, Amounts estimated, Amounts least) {
  static final CallShare NONE = new CallShare(Amounts.NONE, Amounts.NONE, Amounts.NONE);
}
