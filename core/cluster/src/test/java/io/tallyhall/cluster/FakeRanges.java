package io.tallyhall.cluster;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.platform.Environment;
import io.tallyhall.replication.LedRange;
import io.tallyhall.replication.Replica;
import io.tallyhall.replication.StateMachine;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Ranges that hold nothing, and measure a {@link FakeDemand} with the lag and noise of real ones.
 */
final class FakeRanges implements StateMachine.Factory, LocalRanges {
  final List<String> messages = new ArrayList<>();
  final List<Bounds> stalls = new ArrayList<>();
  boolean full;
  boolean expired;
  final Set<String> closedPorts = new HashSet<>();
  boolean overloaded;
  long lookups;

  /** Of a usual node's room. */
  double capacityShare = 1;

  /** By how much callers that time out and resend inflate what this node measures. */
  double surge = 1;

  /** The heap of all accounts, which are spread evenly over the positions. */
  long accountBytes;

  private final FakeDemand demand;
  private final LongSupplier latestStampMs;
  private final Environment environment;
  private final Map<Long, Range> led = new TreeMap<>();

  FakeRanges(FakeDemand demand, Environment environment, LongSupplier latestStampMs) {
    this.latestStampMs = latestStampMs;
    this.demand = demand;
    this.environment = environment;
  }

  private final class Range implements StateMachine, LedRange {
    Bounds bounds;
    long group = -1;
    private double lastRequests;
    long countedNanos;
    Replica replica;

    Range(Bounds bounds) {
      this.bounds = bounds;
    }

    @Override
    public void apply(byte[] command, Object proposal) {}

    @Override
    public List<StateMachine> split(List<Bounds> children) {
      bounds = new Bounds(bounds.first(), children.getFirst().first().previous());
      countedNanos = environment.clock().nanos();
      return children.stream().<StateMachine>map(Range::new).toList();
    }

    @Override
    public boolean mayAbsorb(StateMachine right) {
      return true;
    }

    @Override
    public void absorb(Bounds right, Iterator<byte[]> image) {
      bounds = new Bounds(bounds.first(), right.last());
    }

    @Override
    public Image freeze() {
      return pieces -> pieces.accept(new byte[1]);
    }

    @Override
    public void lead(Replica replica) {
      this.replica = replica;
      group = replica.group();
      countedNanos = environment.clock().nanos();
      led.put(group, this);
    }

    @Override
    public void follow() {
      led.remove(group, this);
    }

    @Override
    public long takeRequests() {
      long now = environment.clock().nanos();
      double mean = surge * demand.rate(bounds) * (now - countedNanos) / 1e9;
      countedNanos = now;
      lastRequests = mean;
      return Math.max(0, Math.round(mean + environment.random().nextGaussian() * Math.sqrt(mean)));
    }

    @Override
    public double takeClaims() {
      boolean isHome = bounds.first().equals(bounds.first().firstOfWorkspace());
      // A split workspace's home makes no claims, and counts an eighth for each that it judges.
      double share = isHome && bounds.width() < 1 ? (1 / bounds.width() - 1) / 8 : 1;
      return demand.isScarce(bounds) ? share * lastRequests : 0;
    }

    @Override
    public int callers() {
      return demand.callers(bounds).count();
    }

    @Override
    public List<HotWorkspace> hotWorkspaces() {
      return demand.hottest(bounds);
    }

    @Override
    public Optional<Position> loadMidpoint() {
      return demand.midpoint(bounds, false);
    }

    @Override
    public Optional<Position> accountsMidpoint(long aboveBytes) {
      long width = bounds.last().workspace() - bounds.first().workspace();
      return (width >>> 44) * accountBytes / 0x1p20 > aboveBytes
          ? Optional.of(new Position(bounds.first().workspace() + (width >>> 1), 0, 0))
          : Optional.empty();
    }

    @Override
    public Optional<Position> subjectsMidpoint(long aboveBytes) {
      return Optional.empty();
    }

    @Override
    public boolean isDrainingForSplit() {
      return false;
    }

    @Override
    public void stall(long millis) {
      stalls.add(bounds);
    }
  }

  /** The true demand on the ranges led here. */
  double ledRate() {
    return led.values().stream().mapToDouble(range -> demand.rate(range.bounds)).sum();
  }

  void proposeInEach() {
    led.values().stream()
        .map(range -> range.replica)
        .filter(Replica::canPropose)
        .forEach(replica -> replica.propose(new byte[1], this));
  }

  boolean leads(Position position) {
    return led.values().stream().anyMatch(range -> range.bounds.contains(position));
  }

  boolean deliver(Position to, byte[] message) {
    return leads(to) && messages.add(new String(message, StandardCharsets.UTF_8));
  }

  @Override
  public StateMachine empty(Bounds bounds) {
    return new Range(bounds);
  }

  @Override
  public StateMachine restore(Bounds bounds, Iterator<byte[]> pieces) {
    pieces.forEachRemaining(_ -> {});
    return new Range(bounds);
  }

  @Override
  public LedRange led(long group) {
    lookups++;
    return led.get(group);
  }

  @Override
  public List<Long> active() {
    // Or a range that turns busy would count its new demand for all the time that it was idle.
    led.values().stream()
        .filter(range -> demand.rate(range.bounds) == 0)
        .forEach(range -> range.countedNanos = environment.clock().nanos());
    return led.values().stream()
        .filter(range -> demand.rate(range.bounds) > 0)
        .map(range -> range.group)
        .toList();
  }

  @Override
  public long bytesWithin(Bounds bounds) {
    return demand.bytes(bounds);
  }

  @Override
  public long capacityBytes() {
    return (long) (capacityShare * demand.nodeCapacityBytes);
  }

  @Override
  public Optional<Position> midpoint(Bounds bounds) {
    return demand.midpoint(bounds, true);
  }

  @Override
  public long latestStampMs() {
    return latestStampMs.getAsLong();
  }

  @Override
  public boolean isOverloaded() {
    return overloaded;
  }

  @Override
  public boolean hasRoom() {
    return !full;
  }

  @Override
  public boolean hasValidCertificate() {
    return !expired;
  }

  @Override
  public boolean cannotForwardTo(String name, String address) {
    return closedPorts.contains(address);
  }
}
