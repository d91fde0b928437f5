package io.tallyhall.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.load.Traffic;
import io.tallyhall.cluster.messaging.RouteFinder;
import io.tallyhall.cluster.placement.BalancePlanner.Way;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.LedRange;
import io.tallyhall.replication.ReplicaView;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Places the slices of hot workspaces, and of those that an operator has spread. Each is led by as
 * few servers as it needs ({@link Crew}), and balancing moves the other ranges around them.
 */
public final class Crews implements Splitter.Dealing {
  /** Of a mean node's capacity. With more other work, a thin spread only lengthens the waits. */
  private static final double IDLE = 1 / 3.0;

  private final Site site;
  private final SharedSettingsCache sharedSettings;
  private final Parts parts;
  private final MoveRequester moveRequester;
  private final OwnPrice ownPrice;
  private final SliceDealer dealer;
  private final CrewKeeper keeper;
  private final Soon nextStep;

  /** Those whose rules are in force, by home. */
  private final Map<Position, Crew> crews = new TreeMap<>();

  private boolean active;

  public Crews(
      Site site,
      SharedSettingsCache sharedSettings,
      Parts parts,
      Offers offers,
      LeadershipTransfer handover,
      MoveRequester moveRequester,
      Relocations relocations,
      Regrouper regrouper,
      Splitter splitter,
      Tolerance tolerance,
      RouteFinder finder) {
    this.site = site;
    this.sharedSettings = sharedSettings;
    this.parts = parts;
    this.moveRequester = moveRequester;
    this.ownPrice = new OwnPrice(site, parts);
    this.dealer =
        new SliceDealer(
            site, parts, offers, handover, relocations, regrouper, splitter, tolerance, ownPrice);
    this.keeper = new CrewKeeper(site, offers, moveRequester, relocations, finder);
    this.nextStep = new Soon(site.timers(), this::stepAgain);
    splitter.dealBy(this);
  }

  /** Returns whether this node wants to hear of more nodes. */
  boolean tick(boolean enabled) {
    active = enabled;
    ownPrice.tick();
    Set<Position> homes = new TreeSet<>(crews.keySet());
    for (ReplicaView view : site.meter().inFocus()) {
      Bounds bounds = view.bounds();
      if (view.group() != Groups.DIRECTORY && bounds != null && bounds.withinOneWorkspace()) {
        homes.add(bounds.first().firstOfWorkspace());
      }
    }
    homes.forEach(this::look);
    return step();
  }

  @Override
  public void deal(List<Long> slices) {
    parts.tick(moveRequester::isMoving);
    Map<Position, Crew> seen = new TreeMap<>();
    for (long group : slices.reversed()) {
      ReplicaView slice = site.replicas().view(group);
      if (active && slice != null && slice.serving()) {
        Position home = requireNonNull(slice.bounds()).first().firstOfWorkspace();
        Crew crew = seen.computeIfAbsent(home, this::look);
        if (!crew.slices().isEmpty()) {
          dealer.deal(crew, slice);
        }
      }
    }
    nextStep.run();
  }

  @Override
  public boolean isLeaving(long slice) {
    return parts.isPromised(slice) && site.replicas().leads(slice);
  }

  @Override
  public boolean isBehind(Position home, long slice) {
    return active && dealer.isBehind(home, slice);
  }

  /** Whether this lane has a slice of a workspace whose number of servers an operator has given. */
  boolean servesAnOrder() {
    return crews.values().stream().anyMatch(crew -> crew.ordered() > 1);
  }

  /** Whether these rules place that slice. */
  boolean places(Bounds slice) {
    return crews.containsKey(slice.first().firstOfWorkspace());
  }

  /** Whether balancing may move that range in that way. */
  boolean leavesToBalancing(ReplicaView view, Way way) {
    Bounds bounds = view.bounds();
    Crew crew =
        bounds != null && bounds.withinOneWorkspace()
            ? crews.get(bounds.first().firstOfWorkspace())
            : null;
    if (crew == null) {
      return !parts.isPromised(view.group());
    }
    return way == Way.FOLLOWED_COPY && crew.isWide() && !Crew.isHome(view);
  }

  private Crew look(Position home) {
    return look(home, this::trafficOf);
  }

  /** Notes how that workspace stands now. */
  private Crew look(Position home, Function<List<ReplicaView>, Traffic> traffic) {
    List<ReplicaView> slices = parts.slicesOf(home);
    int voters = slices.stream().mapToInt(slice -> slice.voters().size()).min().orElse(1);
    // No more crews than fit in the cluster; in a small one, the workspace with most of the load.
    double shares = Math.min(voters, site.peerLoads().overview().members() / 2.0);
    Traffic whole = traffic.apply(slices);
    var crew =
        new Crew(
            home,
            slices,
            whole,
            Math.max(1, voters),
            sharedSettings.serversOf(home),
            sharedSettings.wasSplitByAnOperator(home),
            shares * site.peerLoads().mean(site.meter().actual()).led(),
            isIdleBeside(whole));
    if (!slices.isEmpty() && crew.isInForce()) {
      crews.put(home, crew);
    } else {
      crews.remove(home);
    }
    return crew;
  }

  /** By the directory's means, since the few nodes that this one knows include the hot ones. */
  private boolean isIdleBeside(Traffic workspace) {
    PeerLoads.Overview cluster = site.peerLoads().overview();
    double otherRate = cluster.meanLed() - workspace.rate() * Crew.evenPart(site);
    double price = site.peerLoads().usualPrice(site.meter().actual().price());
    double otherCost = Math.min(cluster.meanCost(), price * SliceTakers.framePerCall(otherRate));
    return otherCost <= IDLE * SliceTakers.capacity(site);
  }

  /**
   * Keys are spread evenly, so any slices tell the whole. Those led here are measured, and the
   * others only heard of. Home also has all checks and reads, which only its leader can tell apart.
   */
  private Traffic trafficOf(List<ReplicaView> slices) {
    boolean leadsAny = slices.stream().anyMatch(ReplicaView::serving);
    double rate = 0;
    double claims = 0;
    double width = 0;
    int callers = 0;
    for (ReplicaView slice : slices) {
      Traffic traffic = site.meter().traffic(slice.group());
      LedRange led = site.ranges().led(slice.group());
      if (Crew.widthOf(slice) == 1) {
        return traffic;
      } else if (site.meter().isKnown(slice.group())
          && (leadsAny ? led != null : !Crew.isHome(slice))) {
        rate += traffic.rate() * (led == null ? 1 : SplitPolicy.divisibleShare(led));
        claims += traffic.claims();
        width += Crew.widthOf(slice);
        callers = Math.max(callers, traffic.callers());
      }
    }
    return width == 0 ? Traffic.NONE : new Traffic(rate / width, callers, claims / width);
  }

  /** Measuring the traffic takes longer than all the rest, and is left to the ticks. */
  private void stepAgain() {
    List.copyOf(crews.values()).forEach(crew -> look(crew.home(), _ -> crew.traffic()));
    step();
  }

  private boolean step() {
    parts.tick(moveRequester::isMoving);
    List<Crew> hottestFirst =
        crews.values().stream()
            .sorted(Comparator.comparingDouble(crew -> -crew.traffic().rate()))
            .toList();
    Set<Position> hot = new HashSet<>();
    Set<Position> warm = new HashSet<>();
    boolean crowded = false;
    boolean wanting = false;
    double standby = 0;
    for (Crew crew : hottestFirst) {
      boolean isMember = crew.isWarm() && crew.homeReplica().isPresent();
      standby += isMember ? standbyFor(crew) : 0;
      if (active) {
        wanting |= dealer.step(crew, !sharedSettings.isPinned(crew.bounds()), nextStep);
      }
      if (active && crew.isHot()) {
        hot.add(crew.home());
        wanting |= keeper.step(crew, crowded, nextStep);
      }
      if (crew.isWarm()) {
        warm.add(crew.home());
      }
      crowded |= isMember && !crew.isWide();
    }
    dealer.tick(crews.keySet());
    keeper.tick(hot);
    site.meter().setCrews(warm, standby);
    return wanting;
  }

  /**
   * Home's replicas keep room to lead the workspace, so they give away their other ranges. Once it
   * is wide that goes for what has not left them, or for an equal part of it if more will leave.
   */
  private static double standbyFor(Crew crew) {
    double led =
        crew.slices().stream().filter(ReplicaView::serving).mapToDouble(Crew::widthOf).sum();
    double held = crew.slices().stream().mapToDouble(Crew::widthOf).sum();
    boolean spreads = crew.amongIdleServers() || crew.ordered() > crew.voters();
    double kept = !crew.isWide() ? 1 : spreads ? held / crew.voters() : held;
    return Math.max(0, crew.part(kept).leading() - crew.part(led).leading());
  }
}
