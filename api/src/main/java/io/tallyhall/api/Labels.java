package io.tallyhall.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A key's labels, such as its model, ordered by name. Immutable and always valid. */
public final class Labels {
  public static final int MAX_COUNT = 4;
  public static final int MAX_VALUE_BYTES = 64;
  public static final Labels NONE = new Labels(new TreeMap<>());

  static final Comparator<Labels> ORDER = Comparator.comparing(labels -> labels.text);

  /** Lately read, by some bits of hash. Few combinations recur, and so are checked only once. */
  private static final @Nullable Labels[] RECENT = new Labels[4_096];

  private final SortedMap<String, String> byName;
  private final byte[] encoded;
  private final int hash;
  private final String text;

  private Labels(SortedMap<String, String> byName) {
    Rules.checkRange("labels", byName.size(), 0, MAX_COUNT, " in number");
    ByteWriter out = new ByteWriter();
    byName.forEach(
        (name, value) -> {
          Rules.checkName("each name in labels", name);
          byte[] utf8 = value.getBytes(UTF_8);
          Rules.checkRange("labels." + name, utf8.length, 0, MAX_VALUE_BYTES, " bytes long");
          if (!value.isEmpty()) {
            Rules.checkText("labels." + name, value);
          }
          out.string(name).bytes(utf8);
        });
    this.byName = Collections.unmodifiableSortedMap(byName);
    encoded = out.toArray();
    hash = Arrays.hashCode(encoded);
    text = byName.toString();
  }

  public static Labels of(String name, String value) {
    return of(Map.of(name, value));
  }

  public static Labels of(Map<String, String> byName) {
    return byName.isEmpty() ? NONE : new Labels(new TreeMap<>(byName));
  }

  public boolean isEmpty() {
    return encoded.length == 0;
  }

  /** Read-only. */
  public Map<String, String> toMap() {
    return byName;
  }

  /** Those with these names. */
  public Labels only(List<String> names) {
    Map<String, String> some = new TreeMap<>(byName);
    some.keySet().retainAll(names);
    return of(some);
  }

  public int encodedBytes() {
    return encoded.length;
  }

  public void write(ByteWriter out) {
    out.bytes(encoded);
  }

  public static Labels read(ByteReader in) {
    byte[] encoded = in.bytes();
    int slot = Arrays.hashCode(encoded) & (RECENT.length - 1);
    Labels labels = RECENT[slot];
    if (labels == null || !Arrays.equals(labels.encoded, encoded)) {
      labels = decode(encoded);
      RECENT[slot] = labels;
    }
    return labels;
  }

  private static Labels decode(byte[] encoded) {
    Map<String, String> byName = new HashMap<>();
    for (ByteReader in = new ByteReader(encoded);
        in.remaining() > 0 && byName.size() <= MAX_COUNT; ) {
      byName.put(in.string(), in.string());
    }
    Labels labels = of(byName);
    Rules.check(
        Arrays.equals(labels.encoded, encoded),
        "labels must be UTF-8, with each name once and in order");
    return labels;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Labels that
        && hash == that.hash
        && Arrays.equals(encoded, that.encoded);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return text;
  }
}
