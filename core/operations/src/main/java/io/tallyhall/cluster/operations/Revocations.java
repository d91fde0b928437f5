package io.tallyhall.cluster.operations;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminCaller;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Done;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryProtocol.ListedNode;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.AsyncSteps;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.replication.Groups;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Revokes tokens. Nodes that hold a range's majority go on trusting their copy without the
 * directory, so a revocation is done only once every such majority has a node that has heard of it.
 */
public final class Revocations {
  private static final long TIMEOUT_MILLIS = 1_200;

  /** One for the question, and two for the fetch that may be under way and the one that follows. */
  private static final int ROUND_TRIPS = 3;

  private static final int MAX_NAMED = 10;

  private record Version(long number) {}

  /** Is answered with the node's version, once that is the given one or it has given up. */
  private static final RpcMethod<Version, Version> REACH =
      new RpcMethod<>("settings.reach", Version.class, Version.class);

  private final RpcEndpoint rpc;
  private final AddressBook book;
  private final RouteCache routes;
  private final ClusterListings listings;
  private final DirectoryChanges changes;

  public Revocations(
      RpcEndpoint rpc,
      AddressBook book,
      RouteCache routes,
      SharedSettingsCache settings,
      ClusterListings listings,
      DirectoryChanges changes) {
    this.rpc = rpc;
    this.book = book;
    this.routes = routes;
    this.listings = listings;
    this.changes = changes;
    rpc.serve(
        REACH,
        (_, wanted, reply) ->
            changes.awaitSettings(
                wanted.number(), () -> reply.accept(new Version(settings.current().version()))));
  }

  void revoke(AdminRequest.PutSetting removal, AdminCaller caller, Consumer<AdminReply> reply) {
    putAndTell(
        removal,
        caller,
        reply,
        (members, told) ->
            listings.ranges(
                Bounds.ALL, ranges -> reply.accept(verdict(members, told, ranges.stale()))));
  }

  /** Is done once every node that answers has the setting. */
  void putEverywhere(AdminRequest.PutSetting put, AdminCaller caller, Consumer<AdminReply> reply) {
    putAndTell(put, caller, reply, (_, _) -> reply.accept(new Done("saved")));
  }

  private void putAndTell(
      AdminRequest.PutSetting put,
      AdminCaller caller,
      Consumer<AdminReply> reply,
      BiConsumer<List<Member>, Set<Long>> then) {
    changes.put(
        put,
        caller,
        reply,
        version ->
            listings.nodes(
                all -> tell(all.nodes().stream().map(ListedNode::member).toList(), version, then)));
  }

  private void tell(List<Member> members, long version, BiConsumer<List<Member>, Set<Long>> then) {
    book.learn(members);
    Set<Long> told = new HashSet<>();
    AsyncSteps.forAll(
        members,
        (member, ended) ->
            rpc.call(
                member.id(),
                REACH,
                new Version(version),
                rpc.stretch(List.of(member.id()), ROUND_TRIPS, TIMEOUT_MILLIS),
                reached -> {
                  if (reached != null && reached.number() >= version) {
                    told.add(member.id());
                  }
                  ended.run();
                }),
        () -> then.accept(members, told));
  }

  private AdminReply verdict(List<Member> members, Set<Long> told, boolean rangesAreStale) {
    List<String> untold =
        routes.all().stream()
            .filter(range -> range.group() != Groups.DIRECTORY)
            .flatMap(range -> untoldMajority(range, told).stream())
            .distinct()
            .limit(MAX_NAMED)
            .map(book::nameOf)
            .toList();
    if (!untold.isEmpty()) {
      return unfinished(
          String.join(", ", untold)
              + " did not answer, and may honour it with a range's majority;"
              + " revoke it again once they answer, or stop them");
    }
    // One node is the majority only of a range of one, and those are among the routes.
    return rangesAreStale && members.size() - told.size() > 1
        ? unfinished("the directory cannot yet say which nodes must hear of that; revoke it again")
        : new Done("saved");
  }

  /** Empty unless the voters that have not heard are a majority. */
  private static List<Long> untoldMajority(RangeDescriptor range, Set<Long> told) {
    List<Long> untold = range.voters().stream().filter(voter -> !told.contains(voter)).toList();
    return 2 * untold.size() > range.voters().size() ? untold : List.of();
  }

  private static AdminReply unfinished(String why) {
    return new Failed(Status.UNKNOWN, "the directory has revoked the token, but " + why);
  }
}
