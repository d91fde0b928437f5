package io.tallyhall.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Writes a replica's vote and log through its host, and holds back what must wait for the sync. */
final class Durability {
  /** More are dropped, as the network might have: only a stalled disk gathers so many. */
  private static final int MAX_HELD_MESSAGES = 64;

  private record Held(long ticket, long node, Message message) {}

  /** Waits for the entry at {@code index} to be stored, and then for its sync. */
  private record Deferred(long index, long node, Message message) {}

  private final RaftHost host;
  private final RaftLog log;
  private final List<Held> held = new ArrayList<>();
  private final Queue<Deferred> deferred = new ArrayDeque<>();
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

  /** Stores the entry too, unless an earlier one has yet to be stored. */
  void append(Entry entry) {
    log.append(entry);
    if (log.stored() == entry.index() - 1) {
      storeThrough(entry.index());
    }
  }

  void storeThrough(long index) {
    log.storeThrough(index, this::write);
    while (!deferred.isEmpty() && deferred.element().index() <= log.stored()) {
      Deferred next = deferred.remove();
      sendAfter(lastTicket, next.node(), next.message());
    }
  }

  /** Safe because this replica has neither counted those entries nor reported them. */
  void dropUnstored() {
    log.dropUnstored();
    deferred.clear();
  }

  void commit(long index) {
    long before = log.committed();
    storeThrough(index);
    log.commit(index);
    if (log.membershipAt(index).since().index() > before
        || (index > before && log.history().signerAt(index) != log.history().signerAt(before))) {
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
    if (log.stored() == log.lastIndex()) {
      sendAfter(lastTicket, node, message);
    } else if (deferred.size() < MAX_HELD_MESSAGES) {
      deferred.add(new Deferred(log.lastIndex(), node, message));
    }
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

  private long write(Entry entry) {
    lastTicket = host.write(entry);
    return lastTicket;
  }

  private void sendAfter(long ticket, long node, Message message) {
    if (ticket <= syncedTicket) {
      host.send(node, message);
    } else if (held.size() < MAX_HELD_MESSAGES) {
      held.add(new Held(ticket, node, message));
    }
  }
}
