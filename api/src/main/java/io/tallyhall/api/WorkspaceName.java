package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A workspace's name, with its encoding and its hash. Each thread remembers a few, so a busy
 * workspace's is decoded, checked and hashed once, and its calls share one object.
 */
final class WorkspaceName {
  private static final int REMEMBERED = 64;
  private static final ThreadLocal<@Nullable WorkspaceName[]> RECENT =
      ThreadLocal.withInitial(() -> new WorkspaceName[REMEMBERED]);

  final String text;

  /** As {@link ByteWriter#string} writes it. */
  final byte[] encoded;

  final long hash;

  /** Threads may race here, and then check twice. */
  private boolean checked;

  private WorkspaceName(String text) {
    this.text = text;
    encoded = new ByteWriter().string(text).toArray();
    hash = PositionHasher.hash(encoded);
  }

  static WorkspaceName of(String text) {
    @Nullable WorkspaceName[] recent = RECENT.get();
    int slot = text.hashCode() & (REMEMBERED - 1);
    WorkspaceName known = recent[slot];
    return known != null && known.text.equals(text) ? known : remember(text, recent, slot);
  }

  /** Only a checked name stands for its bytes: bad text is encoded as question marks. */
  static WorkspaceName read(ByteReader in) {
    @Nullable WorkspaceName[] recent = RECENT.get();
    int slot = in.hashOfNextString() & (REMEMBERED - 1);
    WorkspaceName known = recent[slot];
    return known != null && known.checked && in.skipIfNext(known.encoded)
        ? known
        : remember(Rules.decode(in.bytes()), recent, slot);
  }

  /** Throws unless a request may name it. */
  void check() {
    if (!checked) {
      Rules.checkWorkspace(text);
      checked = true;
    }
  }

  private static WorkspaceName remember(String text, @Nullable WorkspaceName[] recent, int slot) {
    WorkspaceName name = new WorkspaceName(text);
    if (text.length() <= Rules.MAX_TEXT_BYTES) {
      recent[slot] = name;
    }
    return name;
  }
}
