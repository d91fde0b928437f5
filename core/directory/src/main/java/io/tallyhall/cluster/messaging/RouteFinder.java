package io.tallyhall.cluster.messaging;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Route;
import io.tallyhall.cluster.directory.DirectoryClient;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Groups;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills and refreshes the {@link RouteCache} on demand: from the directory, or if that does not
 * answer, from the nodes most likely to know.
 */
public final class RouteFinder {
  /** A page of the routes that a node knows. */
  public static final RpcMethod<Bounds, RangePage> ASK_NODE =
      new RpcMethod<>("routes", Bounds.class, RangePage.class);

  private static final int MAX_WAITING = 4_096;
  private static final int FETCHES_AT_ONCE = 4;
  private static final long FRESH_MILLIS = 1_000;
  private static final long ASK_TIMEOUT_MILLIS = 300;

  /** A client that gets no route asks another node, so a fetch that ends later is wasted. */
  private static final long CLIENT_TIMEOUT_MILLIS = 250;

  private static final long BACKGROUND_GAP_MILLIS = 20;

  private record Lookup(Position position, long sinceMillis, Runnable done) {}

  private final Environment environment;
  private final RpcEndpoint rpc;
  private final AddressBook book;
  private final RouteCache routes;
  private final LocalReplicas replicas;
  private final DirectoryClient directory;
  private final Queue<Lookup> waiting = new ArrayDeque<>();
  private long freshMillis = FRESH_MILLIS;
  private int fetching;
  private boolean directoryAnswers = true;
  private long nextBackgroundMillis = Long.MIN_VALUE;
  private Position sweep = Position.MIN;

  public RouteFinder(
      Environment environment,
      RpcEndpoint rpc,
      AddressBook book,
      RouteCache routes,
      LocalReplicas replicas,
      DirectoryClient directory) {
    this.environment = environment;
    this.rpc = rpc;
    this.book = book;
    this.routes = routes;
    this.replicas = replicas;
    this.directory = directory;
    rpc.serve(ASK_NODE, bounds -> routes.page(routes.offered(bounds, DirectoryProtocol.PAGE)));
  }

  /** The best route known now. If it is old or missing, a better one is fetched for next time. */
  public @Nullable Route route(Position position) {
    freshen(position);
    RangeDescriptor owner = routes.owner(position);
    return owner == null || routes.isWithheld() ? null : routes.route(owner);
  }

  /**
   * Answers {@link Request.FindRoutes} promptly, with old routes if fresh ones are slow to come.
   */
  public void findRoutes(Position position, Consumer<Answer> answer) {
    Queue<Consumer<Answer>> unanswered = new ArrayDeque<>(List.of(answer));
    Runnable answerOnce =
        () -> {
          if (!unanswered.isEmpty()) {
            List<RangeDescriptor> ranges =
                routes.offered(new Bounds(position, Position.MAX), DirectoryProtocol.PAGE);
            unanswered
                .remove()
                .accept(new Answer.Routes(ranges.stream().map(routes::route).toList()));
          }
        };
    if (position.equals(Position.MAX)) {
      // This is how clients ping.
      answerOnce.run();
      return;
    }
    refresh(position, freshMillis, answerOnce);
    if (!unanswered.isEmpty()) {
      environment.timers().after(CLIENT_TIMEOUT_MILLIS, answerOnce);
    }
  }

  /** Runs {@code done} once the position's route is no older than that, or cannot be had. */
  public void refresh(Position position, long maxAgeMillis, Runnable done) {
    long now = now();
    if (routes.isConfirmedSince(position, now - maxAgeMillis) || waiting.size() >= MAX_WAITING) {
      done.run();
    } else {
      waiting.add(new Lookup(position, now, done));
      fetchNext();
    }
  }

  /** A larger cluster keeps its hints for longer, as it reports less often. */
  public void keepHintsFor(long millis) {
    freshMillis = Math.max(FRESH_MILLIS, millis);
  }

  /** Fetches the next page of all ranges, so that routes are at hand if the directory fails. */
  public void sweep() {
    directory.call(
        DirectoryProtocol.FIND_RANGES,
        new Bounds(sweep, Position.MAX),
        page -> {
          if (page != null && !page.ranges().isEmpty()) {
            routes.learn(page);
            sweep = page.ranges().getLast().bounds().last().next();
          }
        });
  }

  /** Starts a refresh that nobody waits for, if the route is old and none has just been started. */
  void freshen(Position position) {
    long now = now();
    if (now >= nextBackgroundMillis && !routes.isConfirmedSince(position, now - freshMillis)) {
      nextBackgroundMillis = now + BACKGROUND_GAP_MILLIS;
      refresh(position, freshMillis, () -> {});
    }
  }

  private void fetchNext() {
    while (fetching < FETCHES_AT_ONCE && !waiting.isEmpty()) {
      Lookup lookup = waiting.remove();
      if (now() - lookup.sinceMillis() > FRESH_MILLIS
          || routes.isConfirmedSince(lookup.position(), lookup.sinceMillis())) {
        lookup.done().run();
      } else {
        fetching++;
        fetch(lookup);
      }
    }
  }

  private void fetch(Lookup lookup) {
    // A whole page for every stale hint swamped the directory of a large cluster.
    RangeDescriptor known = routes.owner(lookup.position());
    Bounds wanted = known == null ? new Bounds(lookup.position(), Position.MAX) : known.bounds();
    boolean waitForDirectory = directoryAnswers;
    directory.call(
        DirectoryProtocol.FIND_RANGES,
        wanted,
        page -> {
          directoryAnswers = page != null;
          if (page != null) {
            routes.learn(page);
          }
          if (waitForDirectory && page != null && routes.owner(lookup.position()) != null) {
            finish(lookup);
          } else if (waitForDirectory) {
            askNode(lookup, wanted);
          }
        });
    if (!waitForDirectory) {
      askNode(lookup, wanted);
    }
  }

  private void askNode(Lookup lookup, Bounds wanted) {
    RandomGenerator random = environment.random();
    RangeDescriptor relative = routes.nearest(lookup.position());
    List<Long> peers = informants(lookup.position()).filter(book::isReachable).toList();
    long node = relative == null ? Peers.NOBODY : relative.contact(book, random);
    boolean promising =
        node != book.selfId()
            && book.isReachable(node)
            && mayAsk(node, lookup.position())
            && random.nextBoolean();
    rpc.call(
        promising || peers.isEmpty() ? node : peers.get(random.nextInt(peers.size())),
        ASK_NODE,
        wanted,
        ASK_TIMEOUT_MILLIS,
        page -> {
          if (page != null) {
            routes.learn(page);
          }
          finish(lookup);
        });
  }

  /**
   * All of a stalled relay's callers want the same busy range, and their handshakes would stall its
   * leader. So a route that is merely old is no reason to call a stranger.
   */
  private boolean mayAsk(long node, Position position) {
    return !directory.isRelayed()
        || routes.owner(position) == null
        || book.silenceMillis(node) < freshMillis;
  }

  /**
   * A node's peers may share all their ranges with it, and so lack the same routes. Every node
   * knows the directory's replicas, whom all the callers of a late relay would dial.
   */
  private Stream<Long> informants(Position position) {
    return routes.owner(position) != null
        ? replicas.peers().stream()
        : routes.all().stream()
            .filter(range -> range.group() != Groups.DIRECTORY || !directory.isRelayed())
            .flatMap(range -> range.voters().stream())
            .distinct()
            .filter(node -> node != book.selfId());
  }

  private void finish(Lookup lookup) {
    fetching--;
    lookup.done().run();
    fetchNext();
  }

  private long now() {
    return environment.clock().monotonicMillis();
  }
}
