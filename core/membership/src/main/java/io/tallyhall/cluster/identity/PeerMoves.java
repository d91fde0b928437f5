package io.tallyhall.cluster.identity;

import io.tallyhall.cluster.identity.RollCall.Answer;
import io.tallyhall.cluster.identity.RollCall.Standing;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Timers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a known identity's later address, unless its present one is still heard. The mover itself
 * waits for a majority ({@link CopyCheck}). A node at an earlier address is told of the later one.
 */
final class PeerMoves {
  private static final Logger LOG = LoggerFactory.getLogger(PeerMoves.class);
  private static final long ASK_GAP_MILLIS = 250;
  private static final int MAX_CLAIMANTS = 256;

  /** Peers are heard several times a second. */
  private static final long HEARD_MILLIS = 3_000;

  private final Timers timers;
  private final AddressBook book;
  private final RollCall rollCall;
  private final NodeFile file;
  private final LocalReplicas replicas;
  private final CopyCheck own;
  private final long startedMillis;
  private final Set<String> justAsked = new HashSet<>();
  private final Set<String> warnedOf = new HashSet<>();

  PeerMoves(
      Timers timers,
      AddressBook book,
      RollCall rollCall,
      NodeFile file,
      LocalReplicas replicas,
      CopyCheck own) {
    this.timers = timers;
    this.book = book;
    this.rollCall = rollCall;
    this.file = file;
    this.replicas = replicas;
    this.own = own;
    this.startedMillis = timers.nowMillis();
  }

  /** Whether this node hears the claimant's identity at another address. */
  boolean hearsRivalOf(Member claimant) {
    Member holder = book.member(claimant.id());
    return holder != null && !holder.peer().equals(claimant.peer()) && isHeard(holder.id());
  }

  /** Another node has taken this move. If all asked for themselves, they would swamp the mover. */
  void reported(Member holder, Member claimant) {
    long id = holder.id();
    if (replicas.peers().contains(id) || file.content().remembers(id) || isHeard(id)) {
      claimed(holder, claimant);
    } else {
      book.relocate(claimant);
    }
  }

  void claimed(Member holder, Member claimant) {
    String address = claimant.peer();
    if (own.standing() != Standing.MEMBER
        || justAsked.size() == MAX_CLAIMANTS
        || !justAsked.add(address)) {
      return;
    }
    timers.after(ASK_GAP_MILLIS, () -> justAsked.remove(address));
    List<Long> running = new ArrayList<>(List.of(book.selfId()));
    replicas.peers().stream().filter(id -> id != holder.id() && isHeard(id)).forEach(running::add);
    rollCall.ask(address, running, holder, this::judge);
  }

  private void judge(Answer answer) {
    Member claimant = answer.self();
    Member holder = book.member(claimant.id());
    if (holder == null
        || answer.standing() != Standing.MEMBER
        || own.standing() != Standing.MEMBER
        || !claimant.supersedes(holder)
        || claimant.id() == book.selfId()) {
      return;
    }
    List<Member> rivals = answer.known().stream().filter(this::isRival).toList();
    if (answer.isFromASettledMember() && isOwnSuccessor(rivals)) {
      own.displacedBy(rivals.getFirst());
    } else if (!rivals.isEmpty()) {
      refuse(claimant, "it has run in a copy of this cluster");
    } else if (hearsRivalOf(claimant)) {
      refuse(claimant, "it still runs at " + holder.peer());
    } else if (timers.nowMillis() - startedMillis >= HEARD_MILLIS) {
      // Durable before it counts, or a restart here could bring the holder back.
      file.saveContact(claimant, () -> relocate(claimant));
    }
  }

  private void relocate(Member claimant) {
    Member holder = book.member(claimant.id());
    if (holder == null || claimant.supersedes(holder)) {
      LOG.info("{} has moved to {}", claimant.name(), claimant.peer());
      book.relocate(claimant);
    }
    if (holder != null && claimant.supersedes(holder)) {
      // It may still run. If it shares no range with this node, it would learn that much later.
      rollCall.ask(holder.peer(), List.of(), claimant, _ -> {});
    }
  }

  /** A disk from before all its peers moved has none at a known address to tell it so. */
  private boolean isOwnSuccessor(List<Member> rivals) {
    return rivals.size() == 1 && rivals.getFirst().id() == book.selfId() && !book.hasHeardAnybody();
  }

  private boolean isRival(Member theirs) {
    Member ours = book.member(theirs.id());
    return ours != null && theirs.supersedes(ours);
  }

  private boolean isHeard(long id) {
    return book.silenceMillis(id) < HEARD_MILLIS;
  }

  private void refuse(Member claimant, String why) {
    if (warnedOf.size() < MAX_CLAIMANTS && warnedOf.add(claimant.peer() + why)) {
      LOG.error("Refusing the node at {} as {}: {}", claimant.peer(), claimant.name(), why);
    }
  }
}
