package io.tallyhall.cluster.identity;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Each lane of a moved node takes its own place. An operator hears of them as one node, and vouches
 * for them as one. Any lane's thread may use this.
 */
public final class PlaceClaims {
  /** See {@link CopyCheck#doubt} and {@link CopyCheck#objectionToVouch}. */
  record Claim(@Nullable String doubt, @Nullable String objection) {}

  private final Map<Integer, Claim> open = new TreeMap<>();
  private final Set<Integer> vouchedFor = new HashSet<>();
  private final BitSet withWordOfTheOther = new BitSet();
  private final BitSet hearingOneThatStayed = new BitSet();

  synchronized void noteWordOfTheOther(int lane, boolean hasWord) {
    withWordOfTheOther.set(lane, hasWord);
  }

  synchronized boolean anotherLaneHasWordOfTheOther(int lane) {
    return withWordOfTheOther.stream().anyMatch(other -> other != lane);
  }

  synchronized void noteOneThatStayed(int lane, boolean hears) {
    hearingOneThatStayed.set(lane, hears);
  }

  synchronized boolean anotherLaneHearsOneThatStayed(int lane) {
    return hearingOneThatStayed.stream().anyMatch(other -> other != lane);
  }

  /** Null if the lane does not seek its place. */
  synchronized void put(int lane, @Nullable Claim claim) {
    if (claim == null) {
      open.remove(lane);
      vouchedFor.remove(lane);
    } else {
      open.put(lane, claim);
    }
  }

  /** Null if no lane seeks its place. */
  synchronized @Nullable Claim ofTheNode() {
    return open.isEmpty() ? null : new Claim(first(Claim::doubt), first(Claim::objection));
  }

  /** It covers only the claims that are open now. */
  synchronized void vouch() {
    vouchedFor.addAll(open.keySet());
    open.replaceAll((_, _) -> new Claim(null, null));
  }

  synchronized boolean takeVouch(int lane) {
    return vouchedFor.remove(lane);
  }

  private @Nullable String first(Function<Claim, @Nullable String> text) {
    return open.values().stream().map(text).filter(Objects::nonNull).findFirst().orElse(null);
  }
}
