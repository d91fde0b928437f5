package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Answer;
import org.jspecify.annotations.Nullable;

/**
 * A grant as it was made.
 *
 * @param expiresAtMs null for a plain grant, which ends with its period
 * @param grantedInMs the start of the period that got it
 */
public record Grant(String key, long amount, @Nullable Long expiresAtMs, long grantedInMs) {
  static Grant of(Source source) {
    Long expiresAtMs = source.isCredit() ? source.expiresAtMs : null;
    return new Grant(source.key, source.amount, expiresAtMs, source.grantedInMs);
  }

  /** With nothing left as yet. */
  Source addTo(WalletState state) {
    Source source =
        expiresAtMs == null
            ? state.add(Source.Kind.PLAIN_GRANT, key, Answer.NEVER)
            : state.add(Source.Kind.ofCredit(expiresAtMs), key, expiresAtMs);
    source.amount = amount;
    source.grantedInMs = grantedInMs;
    return source;
  }
}
