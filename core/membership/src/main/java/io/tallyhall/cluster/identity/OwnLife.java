package io.tallyhall.cluster.identity;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.KnownLives.Known;
import io.tallyhall.platform.Life;
import io.tallyhall.replication.host.ReplicaHost;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's {@link Life}. A start by the boot note keeps the last one, and any other begins a
 * later one. When it overtakes another, every replica here asks again.
 */
final class OwnLife {
  private static final Logger LOG = LoggerFactory.getLogger(OwnLife.class);

  private final Clock clock;
  private final AddressBook book;
  private final ClusterFormat format;
  private @Nullable ReplicaHost host;
  private Runnable beforeItEnds = () -> {};

  OwnLife(Clock clock, AddressBook book, ClusterFormat format) {
    this.clock = clock;
    this.book = book;
    this.format = format;
  }

  void begin(ReplicaHost opened, Runnable beforeItEnds) {
    this.host = opened;
    this.beforeItEnds = beforeItEnds;
    if (host().lives().of(book.selfId()) != null) {
      format.raiseTo(ClusterFormat.RELEASE_0_6);
    }
    format.watch(this::update);
  }

  /** Call after the node's place has changed. */
  void update() {
    if (!isOrdered()) {
      return;
    }
    Known last = host().lives().of(book.selfId());
    if (last != null && !last.recalled()) {
      live(last.life().start());
    } else {
      // Any number is safe. By the clock, even an old disk is seldom behind its own past.
      live(Math.max(clock.wallMillis(), last == null ? 0 : last.life().start() + 1));
    }
  }

  /** Takes a later life than that one, which is at this node's place. */
  void overtake(Life other) {
    if (!counts()) {
      live(other.start() + 1);
      return;
    }
    LOG.error(
        "Another process has run as {} at this address, so this one asks its peers what it has"
            + " missed. Make sure that only one runs",
        book.self().name());
    beforeItEnds.run();
    host().beginLife(other.place(), other.start() + 1);
  }

  /** Before format 6, a change of place voids no answers. */
  boolean isOrdered() {
    return format.inUse() >= ClusterFormat.RELEASE_0_6;
  }

  boolean counts() {
    return host().anyReplicaCounts();
  }

  boolean isShunnedBy(long node) {
    return host().lives().isShunnedBy(node);
  }

  /** The next start begins another. */
  void end() {
    host().endLineage();
  }

  private void live(long start) {
    host()
        .lives()
        .put(
            book.selfId(),
            new Known(new Life(book.self().place(), start, host().lineage()), false));
  }

  private ReplicaHost host() {
    return requireNonNull(host);
  }
}
