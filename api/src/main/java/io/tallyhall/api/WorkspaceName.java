package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A workspace's name, with its encoding and its hash. Each thread remembers some, so a busy
 * workspace's is decoded, checked and hashed once, and its calls share one object.
 */
final class WorkspaceName {
  private static final PerThread<Recent> RECENT = new PerThread<>(Recent::new);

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
    Recent recent = RECENT.get();
    WorkspaceName known = recent.find(text.hashCode());
    return known != null && known.text.equals(text) ? known : recent.add(text.hashCode(), text);
  }

  /** Only a checked name stands for its bytes: bad text is encoded as question marks. */
  static WorkspaceName read(ByteReader in) {
    Recent recent = RECENT.get();
    int tag = in.hashOfNextString();
    WorkspaceName known = recent.find(tag);
    return known != null && known.checked && in.skipIfNext(known.encoded)
        ? known
        : recent.add(tag, Rules.decode(in.bytes()));
  }

  /** Throws unless a request may name it. */
  void check() {
    if (!checked) {
      Rules.checkWorkspace(text);
      checked = true;
    }
  }

  /** It grows while searches fail. The tags lie apart, so that those seldom load a name. */
  private static final class Recent {
    private static final int LEAST_SLOTS = 16;
    private static final int MOST_SLOTS = 2_048;
    private static final int MISSES_PER_SLOT = 2;

    private int[] tags = new int[LEAST_SLOTS];
    private @Nullable WorkspaceName[] names = new WorkspaceName[LEAST_SLOTS];
    private int misses;

    @Nullable WorkspaceName find(int tag) {
      return tags[slotOf(tag)] == tag ? names[slotOf(tag)] : null;
    }

    WorkspaceName add(int tag, String text) {
      if (tags.length < MOST_SLOTS && ++misses > MISSES_PER_SLOT * tags.length) {
        misses = 0;
        tags = new int[2 * tags.length];
        names = new WorkspaceName[tags.length];
      }
      WorkspaceName name = new WorkspaceName(text);
      if (text.length() <= Rules.MAX_TEXT_BYTES) {
        tags[slotOf(tag)] = tag;
        names[slotOf(tag)] = name;
      }
      return name;
    }

    private int slotOf(int tag) {
      return tag & (tags.length - 1);
    }
  }
}
