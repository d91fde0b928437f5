package io.tallyhall.cluster.net;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The format version of all that nodes share: messages, log entries and snapshots. It rises once
 * every member can read the next, and never falls. A node must not send or log anything newer than
 * {@link #inUse}, which is what lets releases run side by side during an upgrade.
 */
public final class ClusterFormat {
  /**
   * Every node starts at this version. Data of earlier ones is read, but nothing is sent in them.
   */
  public static final int RELEASE_0_5 = 5;

  /** What release 0.6.0 added may be sent, logged or stored only from this version on. */
  public static final int RELEASE_0_6 = 6;

  /** Likewise for release 0.7.0. */
  public static final int RELEASE_0_7 = 7;

  /** Likewise for release 0.8.0. */
  public static final int RELEASE_0_8 = 8;

  /** Likewise for release 0.9.0. */
  public static final int RELEASE_0_9 = 9;

  /** The newest version that this release reads. */
  public static final int NEWEST = RELEASE_0_9;

  private static final Logger LOG = LoggerFactory.getLogger(ClusterFormat.class);
  private static final int MAX_REFUSED = 4_096;

  private final int newest;
  private final SequencedSet<Long> refused = new LinkedHashSet<>();
  private Runnable risen = () -> {};
  private volatile int inUse = RELEASE_0_5;

  ClusterFormat(int newest) {
    this.newest = newest;
  }

  public int inUse() {
    return inUse;
  }

  /** Notes that every member has been seen to read that version. */
  public void raiseTo(int version) {
    if (version > inUse && version <= newest) {
      inUse = version;
      LOG.info("Every node reads format {}, so it is in use from now on", version);
      risen.run();
    }
  }

  /** The listener runs now, and at each rise before anything is sent in the new format. */
  public void watch(Runnable listener) {
    risen = listener;
    listener.run();
  }

  /** For a frame that does not introduce its sender. */
  boolean admits(long sender, int frameVersion) {
    return frameVersion >= RELEASE_0_5
        && frameVersion <= newest
        && (refused.isEmpty() || !refused.contains(sender));
  }

  /** Whether this node can work with the sender of a frame. The log names each one refused. */
  boolean admits(Member sender, int frameVersion) {
    String objection = objectionTo(sender, frameVersion);
    if (objection == null) {
      refused.remove(sender.id());
      return true;
    }
    if (refused.add(sender.id())) {
      LOG.error("Refusing the node {} at {}: {}", sender.name(), sender.peer(), objection);
      if (refused.size() > MAX_REFUSED) {
        refused.removeFirst();
      }
    }
    return false;
  }

  /** An older frame is no objection: a node uses an older version until it hears of this one. */
  @Nullable String objectionTo(Member sender, int frameVersion) {
    if (sender.format() < Math.min(RELEASE_0_7, newest)) {
      return "it runs release 0.6.0 or older, which cannot run beside this one. Upgrade every"
          + " node to 0.7.0 first, or stop them all and start them on this release";
    } else if (sender.format() < inUse) {
      return "it reads format %d and the cluster uses %d; upgrade it"
          .formatted(sender.format(), inUse);
    } else if (frameVersion < RELEASE_0_5) {
      return "its frame has format %d, which its release never sends".formatted(frameVersion);
    } else if (frameVersion > newest) {
      return "it uses format %d and this release reads %d; upgrade this node"
          .formatted(frameVersion, newest);
    }
    return null;
  }
}
