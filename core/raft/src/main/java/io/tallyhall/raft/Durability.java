package io.tallyhall.raft;

import java.util.ArrayList;
import java.util.List;

/** Writes a replica's vote and log through its host, and holds back what must wait for the sync. */
final class Durability {
  /** More are dropped, as the network might have: only a stalled disk gathers so many. */
  private static final int MAX_HELD_MESSAGES = 64;

  private record Held(long ticket, long node, Message message) {}

  private final RaftHost host;
  private final RaftLog log;
  private final List<Held> held = new ArrayList<>();
  private Vote vote;
  private long voteTicket;
  private long lastTicket;
  private long syncedTicket;

  Durability(RaftHost host, RaftLog log, Vote vote) {
    this.host = host;
    this.log = log;
    this.vote = vote;
  }

  Vote vote() {
    return vote;
  }

  long term() {
    return vote.term();
  }

  void vote(long term, long node) {
    var next = new Vote(term, node);
    if (!next.equals(vote)) {
      vote = next;
      voteTicket = host.write(next);
      lastTicket = voteTicket;
    }
  }

  boolean isVoteSynced() {
    return voteTicket <= syncedTicket;
  }

  void append(Entry entry) {
    lastTicket = host.write(entry);
    log.append(entry, lastTicket);
  }

  void commit(long index) {
    long before = log.committed();
    log.commit(index);
    if (log.membershipAt(index).since().index() > before) {
      lastTicket = host.writeCommitted(index);
    }
  }

  /** For a message that promises nothing. */
  void sendNow(long node, Message message) {
    host.send(node, message);
  }

  void sendToOthers(long self, List<Long> nodes, Message message) {
    nodes.stream().filter(node -> node != self).forEach(node -> sendNow(node, message));
  }

  void sendAfterVote(long node, Message message) {
    sendAfter(voteTicket, node, message);
  }

  void sendAfterAllWrites(long node, Message message) {
    sendAfter(lastTicket, node, message);
  }

  void persisted(long ticket) {
    syncedTicket = Math.max(syncedTicket, ticket);
    log.markSynced(syncedTicket);
    if (!held.isEmpty()) {
      List<Held> waiting = List.copyOf(held);
      held.clear();
      waiting.forEach(one -> sendAfter(one.ticket(), one.node(), one.message()));
    }
  }

  private void sendAfter(long ticket, long node, Message message) {
    if (ticket <= syncedTicket) {
      host.send(node, message);
    } else if (held.size() < MAX_HELD_MESSAGES) {
      held.add(new Held(ticket, node, message));
    }
  }
}
