package io.tallyhall.cluster.directory;

import static io.tallyhall.cluster.admin.TokenTerms.KEY_PREFIX;

import io.tallyhall.cluster.admin.TokenTerms;
import io.tallyhall.cluster.directory.DirectoryProtocol.Outcome;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Holds a change of a token to its {@link TokenTerms}. */
final class TokenCheck {
  private TokenCheck() {}

  /** Null if the change may be made. A repeat of one that has been made may be. */
  static @Nullable Outcome refuse(DirectoryProtocol.Proposal proposal, SharedSettings settings) {
    TokenTerms terms = proposal.terms();
    if (terms == null || !(proposal.change() instanceof DirectoryCommand.SetSetting change)) {
      return null;
    }
    String author = terms.author();
    int mostTokens = terms.mostTokens();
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
    String secret = terms.secret();
    if (secret != null && tokens.stream().anyMatch(token -> token.startsWith(secret))) {
      return new Outcome("another name has this token; make a new one", settings.version());
    }
    return tokens.size() < mostTokens
        ? null
        : new Outcome("a cluster has at most " + mostTokens + " tokens", settings.version());
  }
}
