package io.tallyhall.server.gateway;

import io.tallyhall.server.security.Access;
import io.tallyhall.server.security.StoredToken;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** When this run last honoured each token. Revoking one later undoes no call from before that. */
final class HonouredTokens {
  /** Twice what a cluster can have. Those that were revoked first are forgotten first. */
  private static final int MOST_TOKENS = 4_096;

  private record Honoured(Access access, long atMs) {}

  private final SequencedMap<String, Honoured> byHash = new LinkedHashMap<>();

  synchronized void note(Collection<StoredToken> current, long clusterMs) {
    current.forEach(token -> byHash.putLast(token.hash(), new Honoured(token.access(), clusterMs)));
    while (byHash.size() > MOST_TOKENS) {
      byHash.pollFirstEntry();
    }
  }

  /** Whether its token has allowed it at some time since it was taken. */
  synchronized boolean haveAllowed(FollowUp call) {
    Honoured last = byHash.get(call.unconfirmedToken());
    return last != null
        && last.atMs > call.takenAtMs()
        && last.access.refuse(call.request()) == null;
  }
}
