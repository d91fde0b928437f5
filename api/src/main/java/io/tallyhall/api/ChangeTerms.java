package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What every change of a workspace or a plan carries: see {@link Request.LimitChange}.
 *
 * @param ifVersion the version that it must have; 0 if it must not exist
 * @param ifLimits by name, the version of every limit that a workspace must have. Only a {@link
 *     WorkspaceChange} carries it.
 */
public record ChangeTerms(
    @Nullable Long ifVersion,
    @Nullable SortedMap<String, Long> ifLimits,
    long changeId,
    String key,
    long ticket) {
  static final int MOST_LIMITS = 64;

  /** A change that keeps them together. */
  public sealed interface Carrier extends Request.LimitChange permits WorkspaceChange, PlanChange {
    ChangeTerms terms();

    @Override
    default long changeId() {
      return terms().changeId();
    }

    @Override
    default String key() {
      return terms().key();
    }

    @Override
    default long ticket() {
      return terms().ticket();
    }
  }

  public ChangeTerms {
    check(ifVersion, changeId, key);
    if (ifLimits != null) {
      Rules.check(ifLimits.size() <= MOST_LIMITS, "if_limits may name " + MOST_LIMITS + " limits");
      ifLimits.forEach(
          (name, version) -> {
            Rules.checkName("if_limits", name);
            Rules.checkAmount("if_limits", version);
          });
    }
  }

  static void check(@Nullable Long ifVersion, long changeId, String key) {
    Rules.checkAmount("if_version", ifVersion == null ? 0 : ifVersion);
    if (!key.isEmpty()) {
      Rules.checkText("key", key);
      Rules.check(changeId != 0, "a change with a key needs a change_id");
    }
  }

  /** {@code changeId} must be random. */
  public static ChangeTerms of(long changeId) {
    return new ChangeTerms(null, null, changeId, "", 0);
  }

  public ChangeTerms onlyAt(@Nullable Long version) {
    return new ChangeTerms(version, ifLimits, changeId, key, ticket);
  }

  public ChangeTerms onlyWithLimits(Map<String, Long> versions) {
    return new ChangeTerms(ifVersion, new TreeMap<>(versions), changeId, key, ticket);
  }

  ChangeTerms withTicket(long newTicket) {
    return new ChangeTerms(ifVersion, ifLimits, changeId, key, newTicket);
  }

  /** Stored changes are known by this hash, so what goes into it is part of the disk format. */
  static long idOf(String key, String name, @Nullable Object... content) {
    return hash(key, name + Arrays.toString(content));
  }

  /** Likewise. */
  ChangeTerms withKey(String newKey, ByteWriter content) {
    content.optional(ifVersion, (version, to) -> to.varint(version));
    long id = hash(newKey, HexFormat.of().formatHex(content.toArray()));
    return new ChangeTerms(ifVersion, ifLimits, id, newKey, ticket);
  }

  private static long hash(String key, String content) {
    Rules.checkText("key", key);
    return Position.of(key, content).keyLow();
  }

  void write(ByteWriter out) {
    out.optional(ifVersion, (version, to) -> to.varint(version))
        .fixed64(changeId)
        .string(key)
        .fixed64(ticket);
  }

  static ChangeTerms read(ByteReader in) {
    return new ChangeTerms(
        in.optional(ByteReader::varint),
        null,
        in.fixed64(),
        Rules.decode(in.bytes()),
        in.fixed64());
  }
}
