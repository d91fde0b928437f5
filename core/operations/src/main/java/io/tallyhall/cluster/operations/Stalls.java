package io.tallyhall.cluster.operations;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.placement.HandoffHook;
import io.tallyhall.cluster.placement.Move;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.LedRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code stall_ms} of a split or move, on nodes started for testing. The asked node arms the
 * ranges' replicas, runs the ordinary operation, and disarms them. An armed leader has its ranges
 * answer {@code moving} for that long before the last step.
 */
public final class Stalls implements HandoffHook {
  /** For the slices of {@code workspace}, or else for a move of {@code group} to that node. */
  record Stall(long id, long millis, @Nullable Position workspace, long group, String to) {}

  private static final RpcMethod<Stall, RpcMethod.Nothing> ARM =
      new RpcMethod<>("arm-stall", Stall.class, RpcMethod.Nothing.class);
  private static final RpcMethod<Stall, RpcMethod.Nothing> DISARM =
      new RpcMethod<>("disarm-stall", Stall.class, RpcMethod.Nothing.class);
  private static final long CALL_TIMEOUT_MILLIS = 200;

  private final Timers timers;
  private final RandomGenerator random;
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final RouteCache routes;
  private final DirectoryClient directory;
  private final LocalRanges ranges;
  private final boolean testing;
  private final Map<Long, Stall> armed = new LinkedHashMap<>();

  /** When each move's stall ends, by the stall's id, once it has begun here. */
  private final Map<Long, Long> endsAtMillis = new HashMap<>();

  private final Set<Long> stalledSlices = new HashSet<>();

  public Stalls(
      Timers timers,
      RandomGenerator random,
      AddressBook book,
      RpcEndpoint rpc,
      RouteCache routes,
      DirectoryClient directory,
      LocalRanges ranges,
      boolean testing) {
    this.timers = timers;
    this.random = random;
    this.book = book;
    this.rpc = rpc;
    this.routes = routes;
    this.directory = directory;
    this.ranges = ranges;
    this.testing = testing;
    if (testing) {
      rpc.serve(ARM, this::arm);
      rpc.serve(DISARM, this::disarm);
    }
  }

  /**
   * Runs the request's operation, which is given where to reply, with any stall that it asks for.
   */
  public void around(
      AdminRequest request, Consumer<AdminReply> reply, Consumer<Consumer<AdminReply>> operation) {
    Stall stall = stallOf(request);
    if (stall == null) {
      operation.accept(reply);
    } else if (!testing) {
      reply.accept(
          new AdminReply.Failed(Status.FORBIDDEN, "stall_ms needs a node started with --testing"));
    } else {
      findReplicas(
          stall,
          nodes -> {
            Consumer<AdminReply> disarming =
                answer -> callAll(nodes, DISARM, stall, () -> reply.accept(answer));
            callAll(nodes, ARM, stall, () -> operation.accept(disarming));
          });
    }
  }

  @Override
  public boolean holdsUp(Move move) {
    Stall stall =
        find(it -> it.group() == move.group() && it.to().equals(book.nameOf(move.to())))
            .orElse(null);
    if (stall == null) {
      return false;
    }
    if (!endsAtMillis.containsKey(stall.id()) && refuseCalls(move.group(), stall)) {
      endsAtMillis.put(stall.id(), timers.nowMillis() + stall.millis());
    }
    return timers.nowMillis() < endsAtMillis.getOrDefault(stall.id(), Long.MIN_VALUE);
  }

  @Override
  public boolean stallsSlicesOf(Position workspace) {
    return ofSlices(workspace).isPresent();
  }

  private Optional<Stall> ofSlices(Position position) {
    return find(it -> position.firstOfWorkspace().equals(it.workspace()));
  }

  @Override
  public void slicesMade(List<RangeDescriptor> slices, Consumer<List<Long>> deal) {
    List<Long> groups = slices.stream().map(RangeDescriptor::group).toList();
    long millis = 0;
    for (RangeDescriptor slice : slices) {
      Stall stall = ofSlices(slice.bounds().first()).orElse(null);
      if (stall != null && refuseCalls(slice.group(), stall)) {
        stalledSlices.add(slice.group());
        millis = Math.max(millis, stall.millis());
      }
    }
    if (millis == 0) {
      deal.accept(groups);
      return;
    }
    timers.after(
        millis,
        () -> {
          groups.forEach(stalledSlices::remove);
          deal.accept(groups);
        });
  }

  @Override
  public boolean holdsUpSlice(long group) {
    return stalledSlices.contains(group);
  }

  private @Nullable Stall stallOf(AdminRequest request) {
    return switch (request) {
      case AdminRequest.Split split when split.stallMs() > 0 ->
          new Stall(random.nextLong(), split.stallMs(), Position.home(split.workspace()), 0, "");
      case AdminRequest.Move move when move.stallMs() > 0 ->
          new Stall(random.nextLong(), move.stallMs(), null, move.range(), move.to());
      case AdminRequest.FromCaller from -> stallOf(from.change());
      default -> null;
    };
  }

  private void findReplicas(Stall stall, Consumer<List<Long>> done) {
    Position workspace = stall.workspace();
    if (workspace == null) {
      directory.call(
          DirectoryProtocol.FIND_GROUP,
          new DirectoryProtocol.Group(stall.group()),
          page -> {
            Optional.ofNullable(page).ifPresent(routes::learn);
            done.accept(nodesOf(Stream.ofNullable(routes.get(stall.group()))));
          });
    } else {
      Bounds bounds = Bounds.ofWorkspace(workspace);
      directory.call(
          DirectoryProtocol.LIST_RANGES,
          bounds,
          listing -> {
            Optional.ofNullable(listing).ifPresent(it -> routes.learn(it.page()));
            done.accept(nodesOf(routes.within(bounds, Integer.MAX_VALUE).stream()));
          });
    }
  }

  private static List<Long> nodesOf(Stream<RangeDescriptor> ranges) {
    return ranges
        .flatMap(range -> Stream.concat(range.voters().stream(), range.learners().stream()))
        .distinct()
        .toList();
  }

  private void callAll(
      List<Long> nodes, RpcMethod<Stall, RpcMethod.Nothing> method, Stall stall, Runnable then) {
    rpc.callAll(nodes, method, stall, CALL_TIMEOUT_MILLIS, (_, _) -> {}, then);
  }

  private RpcMethod.Nothing arm(Stall stall) {
    armed.put(stall.id(), stall);
    // The asked node may die before it disarms this one.
    timers.after(MoveCommand.LONGEST_WAIT_MILLIS, () -> disarm(stall));
    return RpcMethod.NOTHING;
  }

  private RpcMethod.Nothing disarm(Stall stall) {
    armed.remove(stall.id());
    endsAtMillis.remove(stall.id());
    return RpcMethod.NOTHING;
  }

  private Optional<Stall> find(Predicate<Stall> wanted) {
    return armed.values().stream().filter(wanted).findFirst();
  }

  /** False if this node does not serve the range. */
  private boolean refuseCalls(long group, Stall stall) {
    LedRange led = ranges.led(group);
    if (led != null) {
      led.stall(stall.millis());
    }
    return led != null;
  }
}
