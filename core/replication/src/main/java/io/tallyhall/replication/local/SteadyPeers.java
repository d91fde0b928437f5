package io.tallyhall.replication.local;

import io.tallyhall.raft.Raft;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Notices quickly that a busy peer has frozen or lost power. A peer whose messages have come with
 * no gap for a second is <i>steady</i>, and its sudden silence counts as a reset connection does. A
 * node that has merely run out of work says so with a pulse. A slow or unevenly running peer is
 * never steady, so it keeps the long timeouts. See journal/frozen-nodes.md.
 */
final class SteadyPeers {
  private static final long TICK_NANOS = Raft.TICK_MILLIS * 1_000_000L;

  /** Less than a tick, so the sender of a steady stream has sent something in each of its ticks. */
  private static final long LONGEST_GAP_NANOS = TICK_NANOS * 4 / 5;

  private static final long STEADY_NANOS = 20 * TICK_NANOS;

  /** A pulse leaves within two ticks of the last message. */
  private static final long SILENCE_NANOS = 3 * TICK_NANOS;

  /** Well before its peer takes it for steady, a node owes it pulses in case its messages end. */
  private static final int TICKS_TO_OWE_PULSES = 8;

  private static final int PULSES = 2;

  private static final class Link {
    final long node;
    long heardAtNanos;
    long steadySinceNanos;
    boolean sentInTick;
    int sendingTicks;
    int pulsesOwed;

    Link(long node, long nowNanos) {
      this.node = node;
      heardAtNanos = nowNanos;
      steadySinceNanos = nowNanos;
    }
  }

  private final HostContext host;
  private final Long2ObjectMap<Link> links = new Long2ObjectLinkedOpenHashMap<>();
  private long tickedAtNanos;

  SteadyPeers(HostContext host) {
    this.host = host;
  }

  void sentTo(long node) {
    linkTo(node).sentInTick = true;
  }

  /** A pulse can end a steady stream, but is no part of one. */
  void heard(long node, boolean isPulse) {
    Link link = isPulse ? links.get(node) : linkTo(node);
    if (link != null) {
      long now = host.nanos();
      if (now - link.heardAtNanos > LONGEST_GAP_NANOS) {
        link.steadySinceNanos = now;
      }
      link.heardAtNanos = isPulse ? link.heardAtNanos : now;
    }
  }

  void tick(LongConsumer sendPulse, LongConsumer lost) {
    long now = host.nanos();
    // After a pause of this node, what its peers have sent may still be unread.
    boolean listened = now - tickedAtNanos < 2 * TICK_NANOS;
    tickedAtNanos = now;
    for (Link link : List.copyOf(links.values())) {
      link.sendingTicks = link.sentInTick ? link.sendingTicks + 1 : 0;
      link.sentInTick = false;
      if (link.sendingTicks >= TICKS_TO_OWE_PULSES) {
        link.pulsesOwed = PULSES;
      } else if (link.pulsesOwed > 0) {
        link.pulsesOwed--;
        sendPulse.accept(link.node);
      }
      if (now - link.heardAtNanos >= SILENCE_NANOS) {
        boolean wasSteady = link.heardAtNanos - link.steadySinceNanos >= STEADY_NANOS;
        link.steadySinceNanos = now;
        if (link.sendingTicks == 0 && link.pulsesOwed == 0) {
          links.remove(link.node);
        }
        // A node of release 0.5.0 sends no such pulses.
        if (wasSteady && listened && host.peers().allReadFormat6()) {
          lost.accept(link.node);
        }
      }
    }
  }

  private Link linkTo(long node) {
    Link link = links.get(node);
    if (link == null) {
      link = new Link(node, host.nanos());
      links.put(node, link);
    }
    return link;
  }
}
