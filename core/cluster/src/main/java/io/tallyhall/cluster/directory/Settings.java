package io.tallyhall.cluster.directory;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The cluster's small key-value settings at one version. */
public record Settings(long version, SortedMap<String, String> values) {
  public static final int MAX_ENTRIES = 2_048;
  public static final Settings EMPTY = new Settings(0, new TreeMap<>());

  public Settings {
    values = Collections.unmodifiableSortedMap(new TreeMap<>(values));
  }

  Settings with(String key, @Nullable String value) {
    SortedMap<String, String> changed = new TreeMap<>(values);
    changed.compute(key, (_, _) -> value);
    return new Settings(version + 1, changed);
  }
}
