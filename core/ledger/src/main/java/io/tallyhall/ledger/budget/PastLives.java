package io.tallyhall.ledger.budget;

import io.tallyhall.api.Answer;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sorts out the changes that an account has remembered across a purge, before cluster format 8.
 * They have no time. But they are in order, and versions only rise within a life.
 */
record PastLives(LimitSet limitSet, List<PastChange> changes) {
  private static final Answer IN_DOUBT =
      new Answer.Conflict(
          "this change was made before, perhaps before the workspace was purged; nothing changed. To make it again, send it under a new key",
          null);

  /** No limit has this name. */
  private static final String WORKSPACE = "/";

  /** Without those of earlier lives. One that either life may have made is now refused. */
  List<PastChange> ofThisLife() {
    List<PastChange> kept = new ArrayList<>();
    boolean isInDoubt = true;
    for (PastChange change : changes.subList(surelyEarlier(), changes.size())) {
      isInDoubt &= mayBeEarlier(change.answer());
      kept.add(isInDoubt ? new PastChange(change.id(), change.omissions(), IN_DOUBT) : change);
    }
    return kept;
  }

  /** How many there are up to the last one that this life cannot have made. */
  private int surelyEarlier() {
    Map<String, Long> laterVersions = new HashMap<>(Map.of(WORKSPACE, version()));
    for (int count = changes.size(); count > 0; count--) {
      boolean fits =
          switch (changes.get(count - 1).answer()) {
            case Answer.Limit limit ->
                hasBeenAmong(limitSet.remembered(), limit)
                    && precedes(laterVersions, limit.name(), limit.version());
            case WorkspaceView view -> precedes(laterVersions, WORKSPACE, view.version());
            default -> true;
          };
      if (!fits) {
        return count;
      }
    }
    return 0;
  }

  private long version() {
    return limitSet.settings().version();
  }

  private static boolean precedes(Map<String, Long> laterVersions, String name, long version) {
    Long later = laterVersions.put(name, version);
    return later == null || version <= later;
  }

  private boolean mayBeEarlier(Answer answer) {
    return !(answer instanceof Answer.Limit limit)
        || hasBeenAmong(limitSet.limits().subList(0, limitSet.forgottenLimits()), limit);
  }

  private static boolean hasBeenAmong(List<Limit> limits, Answer.Limit answer) {
    return limits.stream()
        .filter(it -> it.name().equals(answer.name()) && it.spec().isSameLimitAs(answer.spec()))
        .anyMatch(
            it ->
                it.version() > answer.version()
                    || (it.version() == answer.version() && it.size() == answer.size()));
  }
}
