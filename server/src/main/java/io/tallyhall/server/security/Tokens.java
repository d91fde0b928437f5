package io.tallyhall.server.security;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.TokenTerms;
import io.tallyhall.cluster.directory.KnownSettings;
import io.tallyhall.cluster.directory.RestoreMark;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Recognises bearer tokens, by a copy that the node has reason to think current. In doubt the
 * answer is {@code busy}. Safe on any thread; a revocation binds the very next look-up.
 */
public final class Tokens {
  /** What a node without credentials forwards with. It tells nodes from clients, and no more. */
  private static final String OPEN_FORWARDING_TOKEN = "node";

  private static final Access FORWARDING =
      new Access.Granted(List.of(Scope.DECIDE, Scope.READ, Scope.BILLING), null);
  private static final Access MISSING = unauthorized("a bearer token is required");
  private static final Access WRONG = unauthorized("the bearer token is wrong or revoked");

  /** Why such a node is not ready. */
  public static final String NOT_CURRENT =
      "this node is starting or cut off, so its copy of the tokens may be out of date";

  public static final Access IN_DOUBT = busy(NOT_CURRENT + "; admin.token works", 200);

  /** Ask again shortly: the node is about to know whether the token is new or wrong. */
  public static final Access UNCONFIRMED = busy("this node is checking the bearer token", 100);

  /** A final refusal would end the resends of a caller whose token is still to be restored. */
  private static final Access NOT_RESTORED_YET = busy(RestoreMark.UNFINISHED, 1_000);

  /** For word of a new token to get from the directory to this node's peers. */
  private static final long SPREAD_MILLIS = 250;

  /** A confirmation takes about half a second while the directory can be reached. */
  private static final long OVERDUE_MILLIS = 3_000;

  /** A caller's token, and since when the caller has had it at least. */
  public record Shown(String hash, long sinceMillis) {}

  private record Known(
      KnownSettings settings, Map<String, StoredToken> byHash, boolean restoring) {}

  private final @Nullable String adminHash;
  private final String forwardingToken;
  private final String forwardingHash;
  private final LongSupplier monotonicMillis;
  private volatile @Nullable Known known;
  private volatile long unconfirmedSinceMillis = Long.MIN_VALUE;

  /** Without credentials everyone has full access. */
  public Tokens(@Nullable Credentials credentials, LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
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

  /** From one thread. */
  @SuppressWarnings("ReferenceEquality") // Each version has one map.
  public void update(KnownSettings settings, boolean restoring) {
    Known before = known;
    if (before != null && before.settings.values() == settings.values()) {
      known = new Known(settings, before.byHash, restoring);
    } else {
      Map<String, StoredToken> tokens = new LinkedHashMap<>();
      StoredToken.allIn(settings.values()).forEach(token -> tokens.put(token.hash(), token));
      known = new Known(settings, tokens, restoring);
    }
  }

  /** False while it answers every stored token {@code busy}. */
  public boolean areCurrent() {
    Known tokens = known;
    return !areRequired()
        || (tokens != null && tokens.settings.isTrusted(monotonicMillis.getAsLong()));
  }

  /** In order of name. */
  public Collection<StoredToken> list() {
    Known tokens = known;
    return tokens == null ? List.of() : tokens.byHash.values();
  }

  public Shown shown(String secret) {
    return new Shown(StoredToken.hash(secret), monotonicMillis.getAsLong());
  }

  /** Null unless that {@code Authorization} header has a bearer token. */
  public @Nullable Shown shownIn(@Nullable String header) {
    String scheme = "Bearer ";
    return header != null && header.regionMatches(true, 0, scheme, 0, scheme.length())
        ? shown(header.substring(scheme.length()).strip())
        : null;
  }

  public boolean isOfANode(@Nullable Shown token) {
    return token != null && forwardingHash.equals(token.hash());
  }

  /** Such a secret works whatever is stored, so no revocation would end it. */
  public boolean isOfTheCredentials(String hash) {
    return hash.equals(adminHash) || hash.equals(forwardingHash);
  }

  /** Who has shown it, for the log. */
  public String nameOf(@Nullable Shown token) {
    if (adminHash == null || token == null) {
      return "A caller without a token";
    } else if (adminHash.equals(token.hash())) {
      return "The admin token";
    }
    Known tokens = known;
    StoredToken stored = tokens == null ? null : tokens.byHash.get(token.hash());
    return stored == null ? "A node's or a revoked token" : "The token " + stored.name();
  }

  /** For {@link TokenTerms#author}. */
  public @Nullable String authorOf(@Nullable Shown token) {
    return adminHash == null || token == null || adminHash.equals(token.hash())
        ? null
        : StoredToken.valuePrefix(token.hash());
  }

  /** Only hashes are compared, so the time taken tells nothing about any token. */
  public Access accessOf(@Nullable Shown shown) {
    if (adminHash == null) {
      return Access.FULL;
    }
    if (shown == null) {
      return MISSING;
    }
    if (adminHash.equals(shown.hash())) {
      return Access.FULL;
    }
    return isOfANode(shown) ? FORWARDING : accessOfStored(shown);
  }

  /** What the token might do by this node's copy, however old. */
  public @Nullable Access lastKnownAccessOf(Shown shown) {
    Known tokens = known;
    StoredToken token = tokens == null ? null : tokens.byHash.get(shown.hash());
    return token == null ? null : token.access();
  }

  private Access accessOfStored(Shown shown) {
    Known tokens = known;
    long nowMillis = monotonicMillis.getAsLong();
    if (tokens == null || !tokens.settings.isTrusted(nowMillis)) {
      return IN_DOUBT;
    }
    StoredToken token = tokens.byHash.get(shown.hash());
    if (token != null) {
      return token.access();
    }
    if (tokens.restoring) {
      return NOT_RESTORED_YET;
    }
    // A refusal is final, so it needs a copy that was current after the caller had the token.
    long confirmedAtMillis = tokens.settings.confirmedAtMillis();
    if (confirmedAtMillis >= shown.sinceMillis() + SPREAD_MILLIS) {
      return WRONG;
    }
    tokens.settings.confirmSoon().run();
    if (confirmedAtMillis >= unconfirmedSinceMillis) {
      unconfirmedSinceMillis = nowMillis + 1;
    }
    return nowMillis - unconfirmedSinceMillis <= OVERDUE_MILLIS ? UNCONFIRMED : IN_DOUBT;
  }

  private static Access busy(String why, long retryAfterMs) {
    return new Access.None(
        new Answer.Retry(
            Status.BUSY, Answer.Retry.nothingCharged("busy: " + why), retryAfterMs, null));
  }

  private static Access unauthorized(String message) {
    return new Access.None(new Answer.Refused(Status.UNAUTHORIZED, message));
  }
}
