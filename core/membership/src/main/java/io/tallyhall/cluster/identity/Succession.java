package io.tallyhall.cluster.identity;

import io.tallyhall.cluster.membership.NodeFile;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Timers;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Finds a folder that a move has left behind. Its peers would refuse it, but not if they were left
 * behind too. So a node that has moved keeps calling its former addresses, and of two runs that
 * meet this way, one becomes a copy: the original, unless it has been serving for a while. Only an
 * original that is outvoted by peers that have stayed is left to them.
 */
final class Succession {
  /**
   * @param peers the nodes that the successor's disk remembers
   */
  private record Notice(Member successor, List<Member> peers) {
    boolean showsMoved(Member old) {
      return peers.stream().anyMatch(peer -> peer.supersedes(old));
    }

    boolean showsInPlace(Member old) {
      return peers.stream().anyMatch(peer -> peer.id() == old.id()) && !showsMoved(old);
    }
  }

  private record Reply(boolean goesOn) {}

  private static final RpcMethod<Notice, Reply> NOTIFY =
      new RpcMethod<>("succession", Notice.class, Reply.class);

  /** Less than it takes a group to start and elect a leader. */
  private static final long CALL_MILLIS = 200;

  private static final long WATCH_MILLIS = 1_000;
  private static final long ESTABLISHED_MILLIS = 10_000;

  private final Timers timers;
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final LocalReplicas replicas;
  private final NodeFile file;
  private final CopyCheck own;
  private BooleanSupplier isReady = () -> false;
  private long watchedMillis;
  private long readyForMillis;

  Succession(
      Timers timers,
      AddressBook book,
      RpcEndpoint rpc,
      LocalReplicas replicas,
      NodeFile file,
      CopyCheck own) {
    this.timers = timers;
    this.book = book;
    this.rpc = rpc;
    this.replicas = replicas;
    this.file = file;
    this.own = own;
    rpc.serveGuests(NOTIFY, (_, notice, reply) -> reply.accept(new Reply(goesOnDespite(notice))));
  }

  void start(BooleanSupplier nodeIsReady) {
    isReady = nodeIsReady;
    timers.every(WATCH_MILLIS, this::watchReadiness);
    if (!file.content().formerAddresses().isEmpty()) {
      timers.every(CALL_MILLIS, this::callFormerAddresses);
    }
  }

  private void watchReadiness() {
    readyForMillis = isReady.getAsBoolean() && !wasFrozen() ? readyForMillis + WATCH_MILLIS : 0;
    watchedMillis = timers.nowMillis();
  }

  private boolean wasFrozen() {
    return timers.nowMillis() - watchedMillis > RollCall.TIMEOUT_MILLIS;
  }

  private void callFormerAddresses() {
    if (!isReady.getAsBoolean() || file.content().hasMoved()) {
      return;
    }
    for (String address : file.content().formerAddresses()) {
      rpc.callAnyCluster(
          address,
          NOTIFY,
          new Notice(book.self(), file.content().others()),
          RollCall.TIMEOUT_MILLIS,
          reply -> {
            if (reply != null && reply.goesOn()) {
              own.giveWayTo(address, "its original serves at " + address);
            }
          });
    }
  }

  private boolean goesOnDespite(Notice notice) {
    Member successor = notice.successor();
    if (!own.counts() || !successor.supersedes(book.self())) {
      return false;
    }
    boolean sharesNoPeer = file.content().others().stream().noneMatch(notice::showsInPlace);
    if (readyForMillis >= ESTABLISHED_MILLIS && !wasFrozen()) {
      return sharesNoPeer;
    }
    if (sharesNoPeer
        || replicas.all().stream().anyMatch(view -> mostMoved(view.voters(), notice))) {
      own.giveWayTo(successor.peer(), "it was left behind by a move to " + successor.peer());
    }
    return false;
  }

  /** An only voter is held back by {@link OnlyVoters}. */
  private boolean mostMoved(List<Long> voters, Notice notice) {
    long moved =
        book.members(voters).stream()
            .filter(voter -> voter.id() == book.selfId() || notice.showsMoved(voter))
            .count();
    return voters.size() > 1 && 2 * moved > voters.size();
  }
}
