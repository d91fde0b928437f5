package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.directory.DirectoryProtocol.Outcome;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * What must hold for a token to be made or revoked. A token never replaces another of its name.
 *
 * @param author how the value of the asking token begins; null for one that cannot be revoked
 */
public record TokenTerms(@Nullable String author, int mostTokens) {
  public static final String KEY_PREFIX = "token/";

  /** Null if the change may be made. A repeat of one that has been made may be. */
  public @Nullable Outcome refuse(DirectoryCommand.SetSetting change, SharedSettings settings) {
    Collection<String> tokens =
        settings.values().subMap(KEY_PREFIX, KEY_PREFIX + Character.MAX_VALUE).values();
    if (author != null && tokens.stream().noneMatch(token -> token.startsWith(author))) {
      return new Outcome("the bearer token has been revoked", settings.version(), true);
    }
    String before = settings.values().get(change.key());
    if (change.value() == null || change.value().equals(before)) {
      return null;
    }
    if (before != null) {
      String name = change.key().substring(KEY_PREFIX.length());
      return new Outcome("a token named " + name + " exists; revoke it first", settings.version());
    }
    return tokens.size() < mostTokens
        ? null
        : new Outcome("a cluster has at most " + mostTokens + " tokens", settings.version());
  }
}
