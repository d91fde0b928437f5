package io.tallyhall.cluster.admin;

import org.jspecify.annotations.Nullable;

/**
 * What must hold for a token to be made or revoked. A token never replaces another of its name.
 *
 * @param author how the value of the asking token begins; null for one that cannot be revoked
 */
public record TokenTerms(@Nullable String author, int mostTokens) {
  public static final String KEY_PREFIX = "token/";
}
