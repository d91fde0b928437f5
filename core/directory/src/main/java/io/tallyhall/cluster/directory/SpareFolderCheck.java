package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.directory.DirectoryProtocol.NodeListing;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.PeerTransport;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Timers;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Asks the seeds, for a node that has lost its identity, whether its cluster can do without its
 * folder: the member of its name is down, and yet every range decides. Only then does joining as a
 * new node give up nothing. It uses no disk, and is no member of anything.
 */
public final class SpareFolderCheck {
  private record Question(String name) {}

  private record Verdict(boolean spare) {}

  private static final RpcMethod<Question, Verdict> IS_SPARE =
      new RpcMethod<>("is-spare", Question.class, Verdict.class);
  private static final int MAX_SIGHTED = 8;
  private static final long ROUND_MILLIS = 1_000;
  private static final long TIMEOUT_MILLIS = 10_000;

  private final Timers timers;
  private final PeerTransport transport;
  private final RpcEndpoint rpc;

  public SpareFolderCheck(Environment environment, Member profile) {
    timers = environment.timers();
    Member self = profile.as(environment.random().nextLong(1, Long.MAX_VALUE), 1);
    AddressBook book = new AddressBook(environment.clock(), self);
    transport = new PeerTransport(environment.network(), book);
    rpc = new RpcEndpoint(environment, transport, book);
  }

  /** A member's side. */
  static void serve(RpcEndpoint rpc, DirectoryClient directory) {
    rpc.serveGuests(
        IS_SPARE,
        (_, question, reply) ->
            judge(directory, question.name(), spare -> reply.accept(new Verdict(spare))));
  }

  /** Goes on for as long as the timers run, and runs {@code isSpare} at each yes. */
  public void ask(List<String> seeds, String name, Runnable isSpare) {
    // A cluster's only seed has none to ask, but its peers keep writing to its address.
    Set<String> asked = new TreeSet<>(seeds);
    transport.listenToSightings(
        (sender, _) -> {
          if (asked.size() < seeds.size() + MAX_SIGHTED) {
            asked.add(sender.peer());
          }
        });
    ask(timers, rpc, asked, name, isSpare);
  }

  /** The same, through any endpoint. */
  public static void ask(
      Timers timers, RpcEndpoint rpc, Collection<String> seeds, String name, Runnable isSpare) {
    for (String seed : seeds) {
      rpc.callAddress(
          seed,
          IS_SPARE,
          new Question(name),
          TIMEOUT_MILLIS,
          verdict -> {
            if (verdict != null && verdict.spare()) {
              isSpare.run();
            }
          });
    }
    timers.after(ROUND_MILLIS, () -> ask(timers, rpc, seeds, name, isSpare));
  }

  public void receive(byte[] frame) {
    transport.receive(frame);
  }

  /** In this order, so that the health counts none of that member's replicas. */
  private static void judge(DirectoryClient directory, String name, Consumer<Boolean> isSpare) {
    directory.call(
        DirectoryProtocol.LIST_NODES,
        new DirectoryProtocol.NodesFrom(name, 1),
        listing -> {
          if (listing == null || !showsDown(listing, name)) {
            isSpare.accept(false);
            return;
          }
          directory.call(
              DirectoryProtocol.HEALTH,
              RpcMethod.NOTHING,
              health ->
                  isSpare.accept(
                      health != null && !health.stale() && health.unavailable().isEmpty()));
        });
  }

  private static boolean showsDown(NodeListing listing, String name) {
    return listing.nodes().stream()
        .anyMatch(node -> node.member().name().equals(name) && node.info().state().equals("down"));
  }
}
