package io.tallyhall.cluster.identity;

import io.tallyhall.cluster.identity.RollCall.Answer;
import io.tallyhall.cluster.identity.RollCall.Standing;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.platform.Timers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a known identity may have a new address. Until then, nothing from the claimant
 * counts here. It may once the holder of the old address is unheard, and is outvoted ({@link
 * SettledVoters}) or gone on an operator's word. It may not if it has run beside another run of
 * this node or of a live peer: its logs may then have a history of their own.
 */
final class AddressClaims {
  private static final Logger LOG = LoggerFactory.getLogger(AddressClaims.class);
  private static final int MAX_CLAIMS = 256;
  private static final long ROUND_MILLIS = 500;

  /** A refusal shortens the wait, and no more: a firewall can refuse for a running node. */
  private static final int REFUSED_ROUNDS = 3;

  /** A holder that is only silent may be frozen or cut off. It gets as long as before a repair. */
  private static final long SILENT_MILLIS = 30_000;

  private static final long SILENT_ROUNDS = RollCall.TIMEOUT_MILLIS / ROUND_MILLIS;
  private static final long CLAIM_LIFE_MILLIS = SILENT_MILLIS + 2 * RollCall.TIMEOUT_MILLIS;

  private record Place(long id, String address) {}

  private static final class Claim {
    final Member holder;
    Member claimant;
    long renewedMillis;
    long askedMillis;
    int silentRounds;
    int refusedRounds;
    boolean refused;
    boolean warned;

    Claim(Member holder, Member claimant, long nowMillis) {
      this.holder = holder;
      this.claimant = claimant;
      this.askedMillis = nowMillis;
    }

    void holderAnswered() {
      silentRounds = 0;
      refusedRounds = 0;
    }
  }

  private final Timers timers;
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final RollCall rollCall;
  private final NodeFile file;
  private final CopyCheck own;
  private final SettledVoters settledVoters;
  private final Supplier<Set<Long>> peers;
  private final Consumer<Member> outranked;
  private final long startedMillis;
  private final Map<Place, Claim> claims = new LinkedHashMap<>();

  AddressClaims(
      Timers timers,
      AddressBook book,
      RpcEndpoint rpc,
      RollCall rollCall,
      NodeFile file,
      CopyCheck own,
      SettledVoters settledVoters,
      Supplier<Set<Long>> peers,
      Consumer<Member> outranked) {
    this.timers = timers;
    this.book = book;
    this.rpc = rpc;
    this.rollCall = rollCall;
    this.file = file;
    this.own = own;
    this.settledVoters = settledVoters;
    this.peers = peers;
    this.outranked = outranked;
    this.startedMillis = timers.nowMillis();
  }

  /**
   * Another node has accepted this move. If all asked for themselves, they would swamp the node.
   */
  void reported(Member holder, Member claimant) {
    long id = holder.id();
    if (peers.get().contains(id) || file.content().remembers(id) || isLive(id)) {
      claimed(holder, claimant);
    } else {
      book.relocate(claimant);
    }
  }

  void claimed(Member holder, Member claimant) {
    Place place = new Place(claimant.id(), claimant.peer());
    Claim claim = claims.get(place);
    if (claim == null && claims.size() < MAX_CLAIMS) {
      claim = new Claim(holder, claimant, timers.nowMillis());
      claims.put(place, claim);
      timers.after(0, () -> round(place));
    }
    if (claim != null) {
      claim.renewedMillis = timers.nowMillis();
      claim.claimant = claimant;
    }
  }

  void connectionRefused(String address) {
    claims.values().forEach(claim -> claim.refused |= claim.holder.peer().equals(address));
  }

  private void round(Place place) {
    Claim claim = claims.get(place);
    long now = timers.nowMillis();
    if (claim == null || !isHolder(claim) || now - claim.renewedMillis > CLAIM_LIFE_MILLIS) {
      claims.remove(place);
      return;
    }
    if (own.standing() == Standing.MEMBER) {
      askHolder(claim, now);
      askClaimant(claim);
    }
    timers.after(ROUND_MILLIS, () -> round(place));
  }

  private void askHolder(Claim claim, long now) {
    long id = claim.holder.id();
    claim.silentRounds++;
    claim.refusedRounds = claim.refused ? claim.refusedRounds + 1 : 0;
    claim.refused = false;
    if (book.silenceMillis(id) < now - claim.askedMillis) {
      claim.holderAnswered();
    }
    claim.askedMillis = now;
    if (claim.refusedRounds > 0 || claim.silentRounds > SILENT_ROUNDS) {
      settledVoters.ask(id);
    }
    // The probe is for release 0.3.0, and the roll call for a holder that ignores this node.
    rpc.probe(id, ROUND_MILLIS);
    rollCall.ask(
        claim.holder.peer(),
        List.of(),
        null,
        answer -> {
          // The old address may be another spelling of the claimant's.
          Member there = answer.self();
          if (there.id() == id
              && !there.peer().equals(claim.claimant.peer())
              && answer.standing() != Standing.COPY) {
            claim.holderAnswered();
            warn(claim, "it still runs at " + claim.holder.peer());
          } else {
            claim.refused = true;
          }
        },
        () -> {});
  }

  private void askClaimant(Claim claim) {
    List<Long> live = new ArrayList<>(List.of(book.selfId()));
    peers.get().stream().filter(id -> id != claim.holder.id() && isLive(id)).forEach(live::add);
    rollCall.ask(
        claim.claimant.peer(),
        live,
        book.member(claim.holder.id()),
        answer -> judge(claim, answer),
        () -> acceptIfVacant(claim, claim.claimant, false));
  }

  private void judge(Claim claim, Answer answer) {
    Member claimant = answer.self();
    Member holder = book.member(claim.holder.id());
    if (holder == null
        || answer.standing() != Standing.MEMBER
        || claimant.id() != holder.id()
        || !claimant.peer().equals(claim.claimant.peer())) {
      return;
    }
    List<Member> rivals = answer.known().stream().filter(this::isRival).toList();
    if (answer.isFromASettledMember() && isOwnSuccessor(rivals)) {
      outranked.accept(rivals.getFirst());
    } else if (!rivals.isEmpty()) {
      warn(claim, "it has run in a copy of this cluster");
    } else if (answer.needsVouch()) {
      warn(claim, "it was replaced as a range's only replica, and nobody has vouched for it");
    } else if (claimant.revision() > holder.revision()) {
      acceptIfVacant(claim, claimant, rulesOutHolder(answer));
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

  /** The move is durable before it counts, or a restart here could bring the holder back. */
  private void acceptIfVacant(Claim claim, Member claimant, boolean holderRuledOut) {
    long silence = Math.min(book.silenceMillis(claimant.id()), timers.nowMillis() - startedMillis);
    // The holder may have come back since the last round.
    boolean unheard =
        (claim.refusedRounds >= REFUSED_ROUNDS && silence >= REFUSED_ROUNDS * ROUND_MILLIS)
            || (claim.silentRounds > SILENT_ROUNDS && silence >= SILENT_MILLIS);
    boolean vacant = unheard && (holderRuledOut || settledVoters.outvote(claim.holder.id()));
    if (vacant && isHolder(claim) && own.standing() == Standing.MEMBER) {
      file.saveContact(
          claimant,
          () -> {
            LOG.info("{} has moved to {}", claimant.name(), claimant.peer());
            book.relocate(claimant);
          });
    }
  }

  /**
   * A claimant that has been ready at its present revision has met the rule already, with others.
   */
  private static boolean rulesOutHolder(Answer answer) {
    RollCall.Move move = answer.move();
    return move == null ? answer.self().format() >= ClusterFormat.RELEASE_0_5 : move.vouched();
  }

  private boolean isHolder(Claim claim) {
    Member known = book.member(claim.holder.id());
    return known != null && known.peer().equals(claim.holder.peer());
  }

  private boolean isLive(long id) {
    return book.silenceMillis(id) < RollCall.TIMEOUT_MILLIS;
  }

  private static void warn(Claim claim, String why) {
    if (!claim.warned) {
      claim.warned = true;
      LOG.error(
          "Refusing the node at {} as {}: {}", claim.claimant.peer(), claim.holder.name(), why);
    }
  }
}
