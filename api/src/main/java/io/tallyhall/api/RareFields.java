package io.tallyhall.api;

/**
 * The fields of a {@link Request.Decide} that few calls have. The others share {@link #NONE}, which
 * makes each a cache line shorter.
 */
record RareFields(
    long fromMs,
    long number,
    boolean isFinal,
    Amounts growTo,
    Party party,
    long offset,
    Labels labels) {
  static final RareFields NONE =
      new RareFields(0, 0, false, Amounts.NONE, Party.NONE, 0, Labels.NONE);

  RareFields renewing(long newFromMs, long newNumber) {
    return new RareFields(newFromMs, newNumber, isFinal, growTo, party, offset, labels);
  }

  RareFields reporting(boolean ends, Amounts sizes) {
    return new RareFields(fromMs, number, ends, sizes, party, offset, labels);
  }

  RareFields placed(Party newParty, long newOffset) {
    return new RareFields(fromMs, number, isFinal, growTo, newParty, newOffset, labels);
  }

  RareFields labelled(Labels newLabels) {
    return labels.equals(newLabels)
        ? this
        : new RareFields(fromMs, number, isFinal, growTo, party, offset, newLabels);
  }
}
