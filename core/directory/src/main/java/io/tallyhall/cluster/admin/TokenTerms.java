package io.tallyhall.cluster.admin;

import org.jspecify.annotations.Nullable;

/**
 * What must hold for a token to be made or revoked. A token never replaces another of its name.
 *
 * @param author how the value of the asking token begins; null for one that cannot be revoked
 * @param secret how the new token's value begins. No other may begin so, or a revocation would
 *     leave the secret working. Null if that is not checked.
 */
public record TokenTerms(@Nullable String author, int mostTokens, @Nullable String secret) {
  public static final String KEY_PREFIX = "token/";

  public TokenTerms(@Nullable String author, int mostTokens) {
    this(author, mostTokens, null);
  }
}
