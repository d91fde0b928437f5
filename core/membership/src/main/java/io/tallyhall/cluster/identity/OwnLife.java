package io.tallyhall.cluster.identity;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.KnownLives.Known;
import io.tallyhall.platform.Life;
import io.tallyhall.replication.host.ReplicaHost;
import org.jspecify.annotations.Nullable;

/**
 * This node's {@link Life}. A start by the boot note keeps the last one, and any other begins a
 * later one. It may overtake another only while no replica here counts, since then all ask again.
 */
final class OwnLife {
  private final Clock clock;
  private final AddressBook book;
  private final ClusterFormat format;
  private @Nullable ReplicaHost host;

  OwnLife(Clock clock, AddressBook book, ClusterFormat format) {
    this.clock = clock;
    this.book = book;
    this.format = format;
  }

  void begin(ReplicaHost opened) {
    host = opened;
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
    if (counts()) {
      end();
      throw new DisplacedException(
          "another process has started as %s at this address; make sure that only one runs, and start this one again"
              .formatted(book.self().name()));
    }
    live(other.start() + 1);
  }

  /** Before format 6, a change of place voids no answers. */
  boolean isOrdered() {
    return format.inUse() >= ClusterFormat.RELEASE_0_6;
  }

  /** If so, only a restart can ask what another life has promised. */
  boolean counts() {
    return host().anyReplicaCounts();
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
