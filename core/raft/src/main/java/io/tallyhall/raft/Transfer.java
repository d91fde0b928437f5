package io.tallyhall.raft;

import io.tallyhall.raft.Message.Nomination;
import java.util.List;

/**
 * A leader's way to one successor. It probes, and goes on deciding until the successor has caught
 * up and a quorum has answered. Then it sends its callers on, and drains what it has proposed.
 */
final class Transfer {
  private enum Phase {
    PROBING,
    /** For the rest of one turn, so that what the host has already started is still proposed. */
    CLOSING,
    DRAINING
  }

  private final long term;
  private final Progress successor;
  private final RaftLog log;
  private final RaftHost host;
  private final long probedAtIndex;

  private Phase phase = Phase.PROBING;
  private boolean nominationDue = true;
  private int ticks;
  private int mostTicks;

  Transfer(
      long term,
      Progress successor,
      List<Progress> followers,
      RaftLog log,
      RaftHost host,
      int mostTicks) {
    this.term = term;
    this.successor = successor;
    this.log = log;
    this.host = host;
    this.mostTicks = mostTicks;
    probedAtIndex = log.lastIndex();
    followers.forEach(Progress::probe);
  }

  Progress successor() {
    return successor;
  }

  /** How long it has taken; at least a round trip once it is done. */
  int ticks() {
    return ticks;
  }

  void quorumAnswered() {
    if (phase == Phase.PROBING
        && successor.hasAnsweredProbe()
        && successor.countedIndex() >= probedAtIndex) {
      phase = Phase.CLOSING;
    }
  }

  boolean takesProposals() {
    return phase != Phase.DRAINING;
  }

  boolean sendsCallersOn() {
    return phase != Phase.PROBING;
  }

  /** All is applied here, and logged there. */
  boolean isDone() {
    long last = log.lastIndex();
    return phase != Phase.PROBING && successor.countedIndex() == last && log.applied() == last;
  }

  boolean needsNoVotes() {
    return Terms.ownsNext(term);
  }

  void flush() {
    if (nominationDue) {
      host.send(successor.node(), new Nomination(term));
    }
    nominationDue = false;
    if (phase == Phase.CLOSING) {
      phase = Phase.DRAINING;
    }
  }

  /** False once it is to be given up. The probe shows how long a round trip is. */
  boolean tick(boolean heartbeat) {
    nominationDue |= heartbeat;
    if (phase == Phase.PROBING) {
      mostTicks = Math.min(mostTicks + Timeouts.TRANSFER_ROUND_TRIPS, Timeouts.LONGEST);
    }
    return ++ticks < mostTicks;
  }
}
