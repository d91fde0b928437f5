package io.tallyhall.server.security;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.directory.RestoreMark;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Recognises bearer tokens. Safe on any thread; a revocation binds the very next look-up. */
public final class Tokens {
  /** What a node without credentials forwards with. It tells nodes from clients, and no more. */
  private static final String OPEN_FORWARDING_TOKEN = "node";

  private static final Access FORWARDING =
      new Access.Granted(List.of(Scope.DECIDE, Scope.READ, Scope.BILLING), null);
  private static final Access MISSING = unauthorized("a bearer token is required");
  private static final Access WRONG = unauthorized("the bearer token is wrong or revoked");
  private static final Access NOT_KNOWN_YET =
      new Access.None(
          new Answer.Retry(
              Status.BUSY,
              Answer.Retry.nothingCharged("busy: this node is still joining"),
              200,
              null));

  /** A final refusal would end the resends of a caller whose token is still to be restored. */
  private static final Access NOT_RESTORED_YET =
      new Access.None(
          new Answer.Retry(
              Status.BUSY,
              Answer.Retry.nothingCharged("busy: " + RestoreMark.UNFINISHED),
              1_000,
              null));

  private record Known(Map<String, StoredToken> byHash, Access others) {}

  private final @Nullable String adminHash;
  private final String forwardingToken;
  private final String forwardingHash;
  private volatile @Nullable Known known;

  /** Without credentials everyone has full access. */
  public Tokens(@Nullable Credentials credentials) {
    adminHash = credentials == null ? null : credentials.adminTokenHash();
    forwardingToken = credentials == null ? OPEN_FORWARDING_TOKEN : credentials.forwardingToken();
    forwardingHash = StoredToken.hash(forwardingToken);
  }

  public boolean areRequired() {
    return adminHash != null;
  }

  public String forwardingToken() {
    return forwardingToken;
  }

  public void update(Map<String, String> settings) {
    Map<String, StoredToken> tokens = new LinkedHashMap<>();
    StoredToken.allIn(settings).forEach(token -> tokens.put(token.hash(), token));
    known = new Known(tokens, RestoreMark.isUnfinished(settings) ? NOT_RESTORED_YET : WRONG);
  }

  /** In order of name. */
  public Collection<StoredToken> list() {
    Known tokens = known;
    return tokens == null ? List.of() : tokens.byHash.values();
  }

  /** Only hashes are compared, so the time taken tells nothing about any token. */
  public Access accessOf(@Nullable String tokenHash) {
    if (adminHash == null || adminHash.equals(tokenHash)) {
      return Access.FULL;
    }
    if (tokenHash == null) {
      return MISSING;
    }
    if (forwardingHash.equals(tokenHash)) {
      return FORWARDING;
    }
    Known tokens = known;
    if (tokens == null) {
      return NOT_KNOWN_YET;
    }
    StoredToken token = tokens.byHash.get(tokenHash);
    return token == null ? tokens.others : token.access();
  }

  private static Access unauthorized(String message) {
    return new Access.None(new Answer.Refused(Status.UNAUTHORIZED, message));
  }
}
