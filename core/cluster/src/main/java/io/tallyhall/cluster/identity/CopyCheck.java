package io.tallyhall.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.cluster.identity.RollCall.Answer;
import io.tallyhall.cluster.identity.RollCall.Standing;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.PeerTransport;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a folder that has moved from a copy of one. A node at a new address keeps out of its
 * cluster while it looks for its original, and goes on looking until it is ready. A copy marks its
 * folder, so that it cannot slip in later, while the original restarts.
 *
 * <p>An original that is not found may be running, since a firewall can refuse connections for it.
 * So the node enters only if the original is outvoted ({@link SettledVoters}), or on an operator's
 * word.
 */
final class CopyCheck {
  private static final Logger LOG = LoggerFactory.getLogger(CopyCheck.class);
  private static final String MARK = "copy";
  private static final int ROUND_MILLIS = 1_000;
  private static final int ROUNDS = 3;

  /** A silent seed may be a copy that is still starting. */
  private static final int ROUNDS_WITH_A_SILENT_SEED = 10;

  private static final long REMINDER_MILLIS = 30_000;
  private static final int ROUNDS_PER_REMINDER = (int) (REMINDER_MILLIS / ROUND_MILLIS);

  private static final Retry.Policy SAVE_POLL = Retry.Policy.every(10).within(1_000);

  private final Environment environment;
  private final AddressBook book;
  private final PeerTransport transport;
  private final RollCall rollCall;
  private final NodeFile file;
  private final LocalReplicas replicas;
  private final SettledVoters settledVoters;
  private final List<String> seeds;
  private final boolean marked;
  private final Set<String> addresses = new TreeSet<>();
  private final Set<String> homes = new TreeSet<>();
  private final Set<String> answered = new HashSet<>();
  private Standing standing = Standing.EMPTY;
  private long cluster;
  private int rounds;
  private boolean vouched;
  private boolean accepted;
  private int originalSeenInRound;

  /** Blocks to look for the mark. */
  CopyCheck(
      Environment environment,
      AddressBook book,
      PeerTransport transport,
      RollCall rollCall,
      NodeFile file,
      LocalReplicas replicas,
      SettledVoters settledVoters,
      List<String> seeds)
      throws IOException {
    this.environment = environment;
    this.book = book;
    this.transport = transport;
    this.rollCall = rollCall;
    this.file = file;
    this.vouched = file.content().vouched();
    this.replicas = replicas;
    this.settledVoters = settledVoters;
    this.seeds = seeds.stream().filter(seed -> !seed.equals(book.self().peer())).toList();
    this.marked = environment.disk().list().contains(MARK);
    if (marked && !file.content().hasMoved()) {
      // In its original's place, it is an old disk like any other.
      environment.disk().delete(MARK);
    }
  }

  Standing standing() {
    return standing;
  }

  long cluster() {
    return cluster;
  }

  /** Enters the cluster, at once unless the node has moved. */
  void enter(long admittedTo) {
    cluster = admittedTo;
    List<Member> others = file.content().others();
    if (!file.content().hasMoved()) {
      becomeMember();
    } else if (marked) {
      standDown("an earlier run found its original running");
    } else {
      standing = Standing.CHECKING;
      lookForOriginalAt(file.content().home());
      addresses.addAll(seeds);
      others.forEach(other -> addresses.add(other.peer()));
      addresses.remove(book.self().peer());
      round();
    }
  }

  RollCall.@Nullable Move move() {
    return file.content().holdsItsPlace() ? null : new RollCall.Move(vouched, needsVouchToReturn());
  }

  /** A peer judges the groups that it shares with this node, so none judges an only replica. */
  private boolean needsVouchToReturn() {
    return file.content().displaced()
        && !vouched
        && replicas.all().stream().anyMatch(view -> view.electors().equals(List.of(book.selfId())));
  }

  /** The node is ready, so its move or return is over. */
  void settle() {
    vouched = false;
    file.saveAsHome();
  }

  boolean isVouchedFor() {
    return vouched;
  }

  /** Why the move waits for an operator to say that the original is gone; null if it does not. */
  @Nullable String doubt() {
    if (standing == Standing.COPY
        || !file.content().hasMoved()
        || rounds <= roundsNeeded()
        || isOriginalRuledOut()) {
      return null;
    }
    return ("%1$s has moved from %2$s, and may still be running there behind a firewall. It waits until the"
            + " directory and each of its ranges have a majority of running nodes that have not moved. If the"
            + " original is gone for good, run `tallyhall vouch %1$s --url %3$s`")
        .formatted(book.self().name(), String.join(" or ", homes), book.self().http());
  }

  /** An operator states that the other run is gone for good. */
  void vouch() {
    vouched = !file.content().holdsItsPlace();
    file.saveVouch();
  }

  /** Makes this folder a copy of the one that runs as its identity at another address. */
  void giveWayTo(String address, String proof) {
    if (standing == Standing.COPY) {
      return;
    }
    // An only replica needs no peer to go on deciding.
    boolean mayDecide = standing == Standing.MEMBER && replicas.anyHasOneVoter();
    standDown(proof);
    Runnable stopDeciding =
        () -> {
          if (mayDecide) {
            throw new DisplacedException(proof);
          }
        };
    Retry.run(
        environment.timers(),
        SAVE_POLL,
        retry -> {
          if (file.content().hasMoved()) {
            mark(proof, stopDeciding);
          } else {
            file.saveHome(address);
            retry.again();
          }
        },
        stopDeciding);
  }

  private int roundsNeeded() {
    return answered.containsAll(seeds) ? ROUNDS : ROUNDS_WITH_A_SILENT_SEED;
  }

  private void round() {
    if (standing == Standing.COPY || (standing == Standing.MEMBER && !file.content().hasMoved())) {
      return;
    }
    if (vouched) {
      file.saveVouch();
    }
    if (rounds++ >= roundsNeeded() && standing == Standing.CHECKING && isOriginalRuledOut()) {
      becomeMember();
    }
    if (rounds % ROUNDS_PER_REMINDER == ROUNDS_WITH_A_SILENT_SEED + 1 && doubt() != null) {
      LOG.error("{}", doubt());
    }
    // Also after entering: each peer needs the majority when it comes to judge.
    settledVoters.ask(book.selfId());
    for (String address : addresses) {
      rollCall.ask(
          address,
          List.of(book.selfId()),
          null,
          answer -> hear(address, answer),
          () -> answered.add(address));
    }
    environment.timers().after(ROUND_MILLIS, this::round);
  }

  private void hear(String address, Answer answer) {
    answered.add(address);
    Member there = answer.self();
    if (standing == Standing.COPY || !file.content().hasMoved()) {
      return;
    }
    boolean isOriginal = there.id() == book.selfId() && !there.peer().equals(book.self().peer());
    if (answer.cluster() != cluster) {
      return;
    }
    if (answer.standing() == Standing.COPY) {
      if (seeds.contains(address) && !address.equals(file.content().home())) {
        giveWayTo(address, "its seed %s is a copy too".formatted(address));
      }
    } else if (isOriginal) {
      originalAnswered(there);
    } else {
      settledVoters.learnFrom(address, answer);
      accepted |= answer.isFromASettledMember() && answer.known().contains(book.self());
      // The original may have moved since the copy was made.
      answer.known().stream()
          .map(Member::peer)
          .filter(peer -> !peer.equals(book.self().peer()))
          .forEach(this::lookForOriginalAt);
    }
  }

  private void lookForOriginalAt(String address) {
    homes.add(address);
    addresses.add(address);
  }

  /**
   * Once this node has entered, a peer may have accepted it, and the original then gives way. So
   * the peers get a whole round to say so.
   */
  private void originalAnswered(Member original) {
    originalSeenInRound = originalSeenInRound == 0 ? rounds : originalSeenInRound;
    if (standing == Standing.CHECKING || (!accepted && rounds > originalSeenInRound + 1)) {
      giveWayTo(original.peer(), "its original runs at " + original.peer());
    }
  }

  private boolean isOriginalRuledOut() {
    return vouched || settledVoters.outvote(book.selfId());
  }

  private void becomeMember() {
    standing = Standing.MEMBER;
    transport.enter(cluster);
  }

  private void mark(String proof, Runnable done) {
    environment
        .workers()
        .submit(
            Workers.Lane.FLUSH,
            () -> {
              PieceFile.write(environment.disk(), MARK, proof.getBytes(UTF_8));
              return proof;
            },
            _ -> done.run(),
            failure -> {
              DiskFailures.stopUnlessFull(failure);
              LOG.warn("Could not mark this folder as a copy: {}", failure.toString());
              done.run();
            });
  }

  private void standDown(String proof) {
    standing = Standing.COPY;
    transport.enter(0);
    LOG.error(
        "This data folder is a copy of {}'s, and takes no part in the cluster: {}. To let it"
            + " replace an original that is gone for good, delete its file named {} and restart",
        book.self().name(),
        proof,
        MARK);
    environment.timers().after(REMINDER_MILLIS, () -> standDown(proof));
  }
}
