package io.tallyhall.server.gateway;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Party;
import io.tallyhall.api.Sha256;
import org.jspecify.annotations.Nullable;

/**
 * What a proxy asks for one request.
 *
 * @param requestId null unless the operator has said that the proxy makes one for each request
 */
public record GateCall(
    Kind kind, String workspace, Party party, Amounts amounts, @Nullable String requestId) {
  public enum Kind {
    CHARGE,
    /**
     * Its proxy never repeats the id, and knows it only to withdraw a charge that it did not hear
     * of.
     */
    ATTEMPT,
    /** Takes back the charge of a request that the proxy has turned away. */
    WITHDRAWAL
  }

  /** Whether no other call can lead to this request being served. */
  public boolean isOnlyTry() {
    return requestId == null || kind == Kind.ATTEMPT;
  }

  /** Nobody can find a secret that gives a known key, so only its maker can withdraw a charge. */
  public static String idFromSecret(String secret) {
    return "gate-secret-" + Sha256.hex(secret);
  }
}
