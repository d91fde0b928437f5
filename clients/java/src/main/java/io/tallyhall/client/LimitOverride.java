package io.tallyhall.client;

import io.tallyhall.api.Party;
import io.tallyhall.api.Rules;
import io.tallyhall.api.SetOverride;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One subject's or member's own size of a limit. A null {@code size} ends the override. */
public record LimitOverride(Party party, String name, @Nullable Long size) {
  private static final int MOST_AT_ONCE = 128;

  /** Checks all of them, so that a bad one stops the call before any is sent. */
  static List<List<SetOverride>> batchesIn(String workspace, List<LimitOverride> overrides) {
    List<SetOverride> requests = overrides.stream().map(it -> it.requestIn(workspace)).toList();
    Rules.check(
        requests.stream().map(it -> List.of(it.party(), it.name())).distinct().count()
            == requests.size(),
        "two overrides have the same subject, member and name");
    return IntStream.iterate(0, from -> from < requests.size(), from -> from + MOST_AT_ONCE)
        .mapToObj(from -> requests.subList(from, Math.min(requests.size(), from + MOST_AT_ONCE)))
        .toList();
  }

  SetOverride requestIn(String workspace) {
    return new SetOverride(workspace, party, name, size, ThreadLocalRandom.current().nextLong());
  }
}
