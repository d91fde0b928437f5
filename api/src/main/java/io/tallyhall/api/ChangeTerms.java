package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * What every change of a workspace or a plan carries: see {@link Request.LimitChange}.
 *
 * @param ifVersion the version that it must have; 0 if it must not exist
 */
public record ChangeTerms(@Nullable Long ifVersion, long changeId, String key, long ticket) {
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
    return new ChangeTerms(null, changeId, "", 0);
  }

  public ChangeTerms onlyAt(@Nullable Long version) {
    return new ChangeTerms(version, changeId, key, ticket);
  }

  ChangeTerms withTicket(long newTicket) {
    return new ChangeTerms(ifVersion, changeId, key, newTicket);
  }

  /** Stored changes are known by this hash, so what goes into it is part of the disk format. */
  static long idOf(String key, String name, @Nullable Object... content) {
    return hash(key, name + Arrays.toString(content));
  }

  /** Likewise. */
  ChangeTerms withKey(String newKey, ByteWriter content) {
    content.optional(ifVersion, (version, to) -> to.varint(version));
    long id = hash(newKey, HexFormat.of().formatHex(content.toArray()));
    return new ChangeTerms(ifVersion, id, newKey, ticket);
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
        in.optional(ByteReader::varint), in.fixed64(), Rules.decode(in.bytes()), in.fixed64());
  }
}
