package io.tallyhall.cluster.identity;

import io.tallyhall.cluster.identity.RollCall.Answer;
import io.tallyhall.cluster.identity.RollCall.Standing;
import io.tallyhall.cluster.membership.JoinResponse;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.PeerTransport;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Timers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a node take its identity's place from another address: after a move, or back from the node
 * that displaced it. It goes in three steps.
 *
 * <ol>
 *   <li>It keeps out, and looks for the other process. A moved folder that finds it is a copy, and
 *       is marked, so that it cannot slip in later, while the original restarts.
 *   <li>If nobody hears the other, and enough voters that stay in place answer, it claims the
 *       place.
 *   <li>Once enough of those have taken the claim, and so no longer hear the other, it counts.
 * </ol>
 *
 * Only the last step is needed for safety. An operator's word can stand in for the voters.
 */
final class CopyCheck {
  private static final Logger LOG = LoggerFactory.getLogger(CopyCheck.class);
  private static final int ROUND_MILLIS = 500;
  private static final int ROUNDS = 6;

  /** A silent seed may be a copy that is still starting. */
  private static final int ROUNDS_WITH_A_SILENT_SEED = 20;

  private static final int ROUNDS_PER_REMINDER = 60;

  /** How long word of the other process stays fresh. */
  private static final int ROUNDS_OF_WORD = 3;

  private final Timers timers;
  private final AddressBook book;
  private final PeerTransport transport;
  private final RollCall rollCall;
  private final NodeFile file;
  private final CopyMark mark;
  private final OwnLife life;
  private final LocalReplicas replicas;
  private final StayingVoters staying;
  private final PlaceClaims claims;
  private final List<String> seeds;

  /** Where the other process may run. */
  private final Set<String> homes = new TreeSet<>();

  private final Set<String> answered = new HashSet<>();
  private Standing standing = Standing.EMPTY;
  private long cluster;
  private long placeToClaim;
  private int rounds;
  private int otherRunsUntilRound;
  private int otherFoundInRound;
  private boolean inRounds;
  private boolean displaced;
  private boolean vouched;
  private boolean counts;
  private boolean ending;
  private @Nullable String adoptedPeer;

  CopyCheck(
      Timers timers,
      AddressBook book,
      PeerTransport transport,
      RollCall rollCall,
      NodeFile file,
      CopyMark mark,
      OwnLife life,
      LocalReplicas replicas,
      StayingVoters staying,
      PlaceClaims claims,
      List<String> seeds) {
    this.timers = timers;
    this.book = book;
    this.transport = transport;
    this.rollCall = rollCall;
    this.file = file;
    this.mark = mark;
    this.life = life;
    this.replicas = replicas;
    this.staying = staying;
    this.claims = claims;
    this.seeds = seeds.stream().filter(seed -> !seed.equals(book.self().peer())).toList();
    this.vouched = file.content().vouched();
    this.displaced = file.content().displaced();
    this.placeToClaim = book.self().place();
  }

  Standing standing() {
    return standing;
  }

  /** Whether this node's replicas take part. */
  boolean counts() {
    return counts;
  }

  long cluster() {
    return cluster;
  }

  List<String> adoptions() {
    JoinResponse admission = file.content().admission();
    return admission == null ? List.of() : admission.adoptions();
  }

  /** Enters the cluster, at once if the node is in its place. */
  void enter(long admittedTo) {
    cluster = admittedTo;
    if (isInPlace()) {
      standing = Standing.MEMBER;
      beginToCount();
    } else if (mark.wasFound()) {
      standDown("an earlier run found its original running");
    } else {
      check();
    }
  }

  RollCall.@Nullable Move move() {
    return isInPlace() ? null : new RollCall.Move(vouched);
  }

  /** The node is ready, so its move or return is over. */
  void settle() {
    vouched = false;
    displaced = false;
    file.saveAsHome();
  }

  /** Whether a {@code vouch} for this node is about its place. */
  boolean seeksItsPlace() {
    return !counts && (standing == Standing.CHECKING || standing == Standing.MEMBER);
  }

  /** Why the node waits for an operator; null if it does not. */
  @Nullable String doubt() {
    if (!seeksItsPlace() || rounds <= roundsNeeded() || (!otherRuns() && hasEnoughVoters())) {
      return null;
    }
    String objection = objectionToVouch();
    return objection != null
        ? objection
        : ("%1$s may be running at %2$s too. This one waits until the directory and each of its"
                + " ranges have a majority of running nodes that have not moved. If the other is gone"
                + " for good, run `tallyhall vouch %1$s --accept-loss --url %3$s`")
            .formatted(book.self().name(), otherAddresses(), book.self().http());
  }

  @Nullable String objectionToVouch() {
    String name = book.self().name();
    if (otherRuns()) {
      return "%s still runs at %s; stop one of the two".formatted(name, otherAddresses());
    } else if (displaced && otherRunsUntilRound > 0 && replicas.anyHasOneVoter()) {
      // No majority would keep an only voter from deciding beside one that is just cut off.
      return "%s has run at %s since this node started. If that one is gone for good, restart this one and vouch again"
          .formatted(name, otherAddresses());
    } else if (displaced || vouched || nodeHearsOneThatStayed()) {
      return null;
    } else if (adoptedPeer != null) {
      return ("%s's data folder is older than an adoption that %s has had. Stop this node. If the"
              + " folder was passed over, run the same `tallyhall adopt` on it. If it is an old copy, empty it")
          .formatted(name, adoptedPeer);
    }
    return ("%s has moved from %s, and hears no node that has stayed in place. If one has, name it"
            + " among this node's seeds. If all have moved, stop them, and run `tallyhall adopt` on each data folder")
        .formatted(name, otherAddresses());
  }

  /** An operator states that the other process is gone for good. */
  void vouch() {
    vouched = !isInPlace();
    file.saveVouch();
  }

  void displacedBy(Member successor) {
    homes.add(successor.peer());
    displacedTo(successor.place());
  }

  /** A peer has this identity at that later place. */
  void displacedTo(long place) {
    mustReach(place);
    if (standing != Standing.MEMBER || place <= book.self().place()) {
      return;
    }
    boolean mustRestart = life.counts() || !life.isOrdered();
    displaced = true;
    vouched = false;
    check();
    if (mustRestart) {
      restart();
    } else {
      LOG.error("Another node has taken this one's place, which waits until that has stopped");
      file.saveAsDisplaced();
    }
  }

  /** Makes this folder a copy of the one that runs as its identity at another address. */
  void giveWayTo(String address, String proof) {
    if (standing == Standing.COPY) {
      return;
    }
    // An only replica needs no peer to go on deciding.
    boolean mayDecide = counts && replicas.anyHasOneVoter();
    standDown(proof);
    mark.write(
        address,
        proof,
        () -> {
          if (mayDecide) {
            throw new DisplacedException(
                "this data folder is a copy, and must decide nothing more: " + proof);
          }
        });
  }

  private boolean isInPlace() {
    return !displaced && !file.content().hasMoved();
  }

  private void check() {
    keepOut(Standing.CHECKING);
    rounds = 0;
    otherRunsUntilRound = 0;
    otherFoundInRound = 0;
    staying.forgetAnswers();
    if (file.content().hasMoved()) {
      homes.add(file.content().home());
    }
    if (!inRounds) {
      inRounds = true;
      timers.after(0, this::round);
    }
  }

  private void round() {
    if (standing == Standing.COPY || isInPlace() || ending) {
      inRounds = false;
      return;
    }
    if (vouched) {
      file.saveVouch();
    } else if (displaced) {
      file.saveAsDisplaced();
    }
    if (rounds++ >= roundsNeeded()
        && standing == Standing.CHECKING
        && !otherRuns()
        && hasEnoughVoters()) {
      claim();
    }
    countIfTaken();
    if (rounds % ROUNDS_PER_REMINDER == ROUNDS_WITH_A_SILENT_SEED + 1 && doubt() != null) {
      LOG.error("{}", doubt());
    }
    Set<String> addresses = new TreeSet<>(homes);
    addresses.addAll(seeds);
    file.content().others().forEach(other -> addresses.add(other.peer()));
    staying.members().forEach(voter -> addresses.add(voter.peer()));
    addresses.remove(book.self().peer());
    for (String address : addresses) {
      rollCall.ask(address, List.of(book.selfId()), null, answer -> hear(address, answer));
    }
    timers.after(ROUND_MILLIS, this::round);
  }

  private int roundsNeeded() {
    return answered.containsAll(seeds) ? ROUNDS : ROUNDS_WITH_A_SILENT_SEED;
  }

  private boolean hasEnoughVoters() {
    return vouched || staying.haveAnswered();
  }

  boolean hasWordOfTheOther() {
    return standing == Standing.COPY || (seeksItsPlace() && rounds < otherRunsUntilRound);
  }

  /** This lane's witnesses may not be among the few that hear the other's lane. */
  private boolean otherRuns() {
    return hasWordOfTheOther() || claims.anotherLaneHasWordOfTheOther(book.self().lane());
  }

  boolean hearsOneThatStayed() {
    return staying.anyAnswers();
  }

  /** A lane with few ranges may know only nodes that have moved. */
  private boolean nodeHearsOneThatStayed() {
    return hearsOneThatStayed() || claims.anotherLaneHearsOneThatStayed(book.self().lane());
  }

  private void hear(String address, Answer answer) {
    answered.add(address);
    Member there = answer.self();
    if (standing == Standing.COPY || isInPlace()) {
      return;
    }
    if (answer.standing() == Standing.COPY) {
      if (!displaced
          && answer.cluster() == cluster
          && seeds.contains(address)
          && !homes.contains(address)) {
        giveWayTo(address, "its seed %s is a copy too".formatted(address));
      }
    } else if (there.id() == book.selfId()) {
      if (!there.peer().equals(book.self().peer())) {
        otherAnswered(answer);
      }
    } else if (answer.cluster() == cluster) {
      adoptedPeer = there.name().equals(adoptedPeer) ? null : adoptedPeer;
      hearWitness(address, answer);
    } else if (book.member(there.id()) != null
        && answer.standing() == Standing.MEMBER
        && answer.isAdoptedSince(adoptions())) {
      adoptedPeer = there.name();
    }
  }

  private void hearWitness(String address, Answer witness) {
    staying.hear(address, witness);
    if (witness.hearsRival()) {
      otherRunsUntilRound = rounds + ROUNDS_OF_WORD;
    }
    for (Member known : witness.known()) {
      if (!known.peer().equals(book.self().peer())) {
        // The other may have moved since this folder last ran.
        homes.add(known.peer());
      }
      mustReach(known.place());
    }
    countIfTaken();
  }

  /** Once this node has claimed, a peer may have taken the claim. It gets some rounds to say so. */
  private void otherAnswered(Answer other) {
    String address = other.self().peer();
    otherFoundInRound = otherFoundInRound == 0 ? rounds : otherFoundInRound;
    if (displaced) {
      if (other.standing() == Standing.MEMBER && other.cluster() == cluster) {
        otherRunsUntilRound = rounds + ROUNDS_OF_WORD;
      }
    } else if (standing == Standing.CHECKING
        || (!staying.anyHasTakenTheClaim() && rounds > otherFoundInRound + ROUNDS_OF_WORD)) {
      giveWayTo(address, "its original runs at " + address);
    }
  }

  private void mustReach(long place) {
    placeToClaim = Math.max(placeToClaim, book.self().reaching(place).place());
  }

  private void claim() {
    Member claimant = book.self().reaching(placeToClaim);
    if (claimant.equals(book.self())) {
      approach();
    } else if (life.counts()) {
      restart();
    } else {
      file.saveSelf(
          claimant,
          () -> {
            book.revise(claimant);
            life.update();
            approach();
          });
    }
  }

  private void approach() {
    if (standing == Standing.CHECKING) {
      standing = Standing.MEMBER;
      transport.approach(cluster);
    }
  }

  private void countIfTaken() {
    if (standing == Standing.MEMBER && !counts && (vouched || staying.haveTakenTheClaim())) {
      beginToCount();
    }
  }

  private void beginToCount() {
    counts = true;
    transport.enter(cluster);
  }

  private void restart() {
    ending = true;
    life.end();
    Runnable exit =
        () -> {
          throw new DisplacedException(
              "another node has taken the place of %s; stop that one, and start this one again"
                  .formatted(book.self().name()));
        };
    Retry.run(
        timers,
        CopyMark.SAVE_POLL,
        retry -> {
          if (file.content().displaced()) {
            exit.run();
          } else {
            file.saveAsDisplaced();
            retry.again();
          }
        },
        exit);
  }

  private void keepOut(Standing as) {
    standing = as;
    counts = false;
    transport.leave();
  }

  private void standDown(String proof) {
    keepOut(Standing.COPY);
    LOG.error(
        "This data folder is a copy of {}'s, and takes no part in the cluster: {}. To let it"
            + " replace an original that is gone for good, delete its file named {} and restart",
        book.self().name(),
        proof,
        CopyMark.FILE);
    timers.after(ROUNDS_PER_REMINDER * ROUND_MILLIS, () -> standDown(proof));
  }

  private String otherAddresses() {
    return homes.isEmpty() ? "another address" : String.join(" or ", homes);
  }
}
