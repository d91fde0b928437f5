package io.tallyhall.raft;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Exchanges a {@link Pulse} with each node that sleeping replicas rely on, as often as a leader
 * sends heartbeats. It wakes those replicas when the node falls silent, returns, has restarted or
 * turns slow or quick.
 *
 * @param <R> the host's name for a replica
 */
public final class Pulses<R> implements PeerNodes {
  /** What the pulses need of their node. */
  public interface Host<R> {
    void send(long node, Pulse pulse);

    /** The replica must be ticked until it {@link Raft#isAsleep} again. */
    void wake(R replica);
  }

  private static final class Link<R> {
    final Set<R> relying = new LinkedHashSet<>();
    long run;
    long heardTick;
    long echoedTick;
    int silentTicks;
    int unansweredTicks;
    int wantedTicksLeft;
    boolean slow;
  }

  private final Host<R> host;
  private final Map<Long, Link<R>> links = new LinkedHashMap<>();
  private final Link<R> noLink = new Link<>();
  private final Map<R, List<Long>> reliedOn = new HashMap<>();
  private long ownRun;
  private long tick;

  public Pulses(long ownRun, Host<R> host) {
    this.ownRun = ownRun;
    this.host = host;
  }

  /** To its peers, the node has then restarted. */
  public void beginRun(long run) {
    ownRun = run;
  }

  @Override
  public long ownRun() {
    return ownRun;
  }

  @Override
  public long runOf(long node) {
    return links.getOrDefault(node, noLink).run;
  }

  @Override
  public int silentTicks(long node) {
    return links.getOrDefault(node, noLink).silentTicks;
  }

  @Override
  public int unansweredTicks(long node) {
    return links.getOrDefault(node, noLink).unansweredTicks;
  }

  @Override
  public long tick() {
    return tick;
  }

  @Override
  public long echoedTick(long node) {
    return links.getOrDefault(node, noLink).echoedTick;
  }

  @Override
  public boolean isSlow(long node) {
    return links.getOrDefault(node, noLink).slow;
  }

  /** Before the replicas get the same tick. */
  public void tick(long number) {
    tick = number;
    links.values().removeIf(link -> link.relying.isEmpty() && --link.wantedTicksLeft <= 0);
    links.forEach(
        (node, link) -> {
          link.silentTicks = Math.min(link.silentTicks + 1, Timeouts.LONGEST);
          link.unansweredTicks = Math.min(link.unansweredTicks + 1, Timeouts.LONGEST);
          if (link.silentTicks == Timeouts.ELECTION || link.unansweredTicks == Timeouts.ELECTION) {
            link.relying.forEach(host::wake);
          }
          if (number % Timeouts.HEARTBEAT == 0) {
            sendTo(node);
          }
        });
  }

  public void sendTo(long node) {
    Link<R> link = links.getOrDefault(node, noLink);
    host.send(node, new Pulse(ownRun, !link.relying.isEmpty(), tick, link.heardTick));
  }

  public void hear(long from, Pulse pulse) {
    Link<R> link = pulse.wantsPulses() ? linkTo(from) : links.get(from);
    if (link != null) {
      // A higher echo is of this node's earlier run.
      boolean answers = pulse.echo() > link.echoedTick && pulse.echo() <= tick;
      if (answers) {
        echoed(link, pulse.echo());
      }
      link.heardTick = pulse.tick();
      heard(link, pulse.run(), pulse.wantsPulses(), answers);
    }
  }

  /** For every message, before its replica gets it. Those about sleep are pulses too. */
  public void hear(long from, Message message) {
    if (message instanceof Message.AboutSleep sleep) {
      heard(linkTo(from), sleep.run(), true, sleep instanceof Message.Asleep);
    }
  }

  /** Those to which a reset connection is news. It is none if the node is silent already. */
  public List<R> relyingOnLive(long node) {
    Link<R> link = links.get(node);
    return link == null || isSilent(node) ? List.of() : List.copyOf(link.relying);
  }

  /** After each tick and flush, with {@link Raft#reliesOn}; with none for a dropped replica. */
  public void rely(R replica, List<Long> nodes) {
    List<Long> before = nodes.isEmpty() ? reliedOn.remove(replica) : reliedOn.put(replica, nodes);
    if (!nodes.equals(before)) {
      if (before != null) {
        before.forEach(node -> requireNonNull(links.get(node)).relying.remove(replica));
      }
      nodes.forEach(node -> linkTo(node).relying.add(replica));
    }
  }

  /** An echo may have waited a heartbeat for its pulse. */
  private void echoed(Link<R> link, long echo) {
    link.echoedTick = echo;
    boolean wasSlow = link.slow;
    link.slow = tick - echo > Timeouts.QUICK_WITNESS + (wasSlow ? 0 : Timeouts.HEARTBEAT);
    if (wasSlow != link.slow) {
      link.relying.forEach(host::wake);
    }
  }

  private void heard(Link<R> link, long run, boolean wantsPulses, boolean answers) {
    if (link.run != run
        || link.silentTicks >= Timeouts.ELECTION
        || (answers && link.unansweredTicks >= Timeouts.ELECTION)) {
      link.relying.forEach(host::wake);
    }
    link.run = run;
    link.silentTicks = 0;
    if (answers) {
      link.unansweredTicks = 0;
    }
    if (wantsPulses) {
      link.wantedTicksLeft = Timeouts.CHECK_QUORUM;
    }
  }

  private Link<R> linkTo(long node) {
    return links.computeIfAbsent(node, _ -> new Link<>());
  }
}
