package io.tallyhall.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhall.cluster.identity.RollCall.Answer;
import io.tallyhall.cluster.identity.RollCall.Standing;
import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.PeerTransport;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a folder that has moved from a copy of one. A node at a new address keeps out of its
 * cluster while it looks for its original, and goes on looking until it is ready. A copy marks its
 * folder, so that it cannot slip in later, while the original restarts.
 */
final class CopyCheck {
  private static final Logger LOG = LoggerFactory.getLogger(CopyCheck.class);
  private static final String MARK = "copy";
  private static final int ROUND_MILLIS = 1_000;
  private static final int ROUNDS = 3;

  /** A silent seed may be a copy that is still starting. */
  private static final int ROUNDS_WITH_A_SILENT_SEED = 10;

  private static final long REMINDER_MILLIS = 30_000;

  private final Environment environment;
  private final AddressBook book;
  private final PeerTransport transport;
  private final RollCall rollCall;
  private final NodeFile file;
  private final List<String> seeds;
  private final boolean marked;
  private final Set<String> addresses = new TreeSet<>();
  private final Set<String> answered = new HashSet<>();
  private Standing standing = Standing.EMPTY;
  private long cluster;
  private int rounds;

  /** Blocks to look for the mark. */
  CopyCheck(
      Environment environment,
      AddressBook book,
      PeerTransport transport,
      RollCall rollCall,
      NodeFile file,
      List<String> seeds)
      throws IOException {
    this.environment = environment;
    this.book = book;
    this.transport = transport;
    this.rollCall = rollCall;
    this.file = file;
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
    if (!file.content().hasMoved() || (others.isEmpty() && seeds.isEmpty())) {
      becomeMember();
    } else if (marked) {
      standDown("an earlier run found its original running");
    } else {
      standing = Standing.CHECKING;
      addresses.add(file.content().home());
      addresses.addAll(seeds);
      others.forEach(other -> addresses.add(other.peer()));
      addresses.remove(book.self().peer());
      round();
    }
  }

  private void round() {
    if (standing == Standing.COPY || (standing == Standing.MEMBER && !file.content().hasMoved())) {
      return;
    }
    int needed = answered.containsAll(seeds) ? ROUNDS : ROUNDS_WITH_A_SILENT_SEED;
    if (standing == Standing.CHECKING && rounds++ >= needed) {
      becomeMember();
    }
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
    if (standing == Standing.COPY || answer.cluster() != cluster || !file.content().hasMoved()) {
      return;
    }
    if (answer.standing() == Standing.COPY) {
      if (seeds.contains(address)) {
        mark("its seed %s is a copy too".formatted(address));
      }
    } else if (there.id() == book.selfId() && !there.peer().equals(book.self().peer())) {
      mark("its original runs at " + there.peer());
    } else {
      // The original may have moved since the copy was made.
      answer.known().stream()
          .map(Member::peer)
          .filter(peer -> !peer.equals(book.self().peer()))
          .forEach(addresses::add);
    }
  }

  private void becomeMember() {
    standing = Standing.MEMBER;
    transport.enter(cluster);
  }

  private void mark(String proof) {
    standDown(proof);
    environment
        .workers()
        .submit(
            Workers.Lane.FLUSH,
            () -> {
              PieceFile.write(environment.disk(), MARK, proof.getBytes(UTF_8));
              return proof;
            },
            _ -> {},
            failure -> {
              DiskFailures.stopUnlessFull(failure);
              LOG.warn("Could not mark this folder as a copy: {}", failure.toString());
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
