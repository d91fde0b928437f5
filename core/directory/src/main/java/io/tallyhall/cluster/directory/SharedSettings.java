package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.net.Member;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's small settings at one version.
 *
 * @param format the newest that all members have been able to read; 0 while that is the first
 * @param retentionMs the longest that any member was given; 0 until one has registered
 */
public record SharedSettings(
    long version, SortedMap<String, String> values, int format, long retentionMs) {
  public static final int MAX_ENTRIES = 2_048;

  /** The key of the receiver of alerts. */
  public static final String WEBHOOK = "webhook";

  public static final SharedSettings EMPTY = new SharedSettings(0, new TreeMap<>(), 0, 0);

  public SharedSettings {
    values = Collections.unmodifiableSortedMap(new TreeMap<>(values));
  }

  SharedSettings with(String key, @Nullable String value) {
    SortedMap<String, String> changed = new TreeMap<>(values);
    changed.compute(key, (_, _) -> value);
    return new SharedSettings(version + 1, changed, format, retentionMs);
  }

  /** Members of format 1 change nothing, so that their log replays to the same version. */
  SharedSettings agreedBy(List<Member> members) {
    int shared = members.stream().mapToInt(Member::format).min().orElse(1);
    int agreed = shared == 1 ? format : Math.max(format, shared);
    long longest = members.stream().mapToLong(Member::retentionMs).max().orElse(retentionMs);
    return agreed == format && longest == retentionMs
        ? this
        : new SharedSettings(version + 1, values, agreed, longest);
  }
}
