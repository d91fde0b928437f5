package io.tallyhall.node.rehearsal;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.node.Node;
import io.tallyhall.node.NodeSettings;
import io.tallyhall.node.Tuning;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Network;
import io.tallyhall.platform.Timers;
import io.tallyhall.platform.fake.ManualClock;
import io.tallyhall.platform.fake.ManualWorkers;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.replication.ReplicationSettings;
import io.tallyhall.routing.Resender;
import io.tallyhall.routing.Router;
import io.tallyhall.routing.Scheduler;
import io.tallyhall.storage.StorageSettings;
import io.tallyhall.wire.FrameWriter;
import io.tallyhall.wire.Frames;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Four nodes and a client on one thread, with disks in memory and time that moves by steps. */
final class RehearsalCluster implements Scheduler, AutoCloseable {
  static final List<String> NAMES = List.of("a", "b", "c", "d");

  private static final Tuning SMALL =
      new Tuning(
          new StorageSettings(64 << 10, 64 << 10, 512, 1 << 10, Long.MAX_VALUE, 0),
          new ReplicationSettings(64 << 10, 64 << 10, 64 << 20, 2),
          PlacementSettings.DEFAULTS,
          UnaryOperator.identity(),
          Tuning.NO_OBSERVER);

  private final ManualClock clock = new ManualClock();
  private final Timers timers = new Timers(clock);
  private final ManualWorkers workers = new ManualWorkers();
  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final Queue<Runnable> inTransit = new ArrayDeque<>();
  private final Router router;
  private final Resender resender;

  RehearsalCluster(RandomGenerator random) throws IOException {
    Network network = (address, _, frame) -> inTransit.add(() -> node(address).receive(frame));
    for (String name : NAMES) {
      var settings =
          new NodeSettings(
              name,
              name,
              name,
              name,
              "zone",
              name,
              NAMES,
              NAMES.size(),
              3,
              NodeSettings.MIN_RETENTION_MS,
              true);
      var environment =
          new Environment(
              clock, new Timers(clock), random, network, new MemoryDisk(random), workers);
      nodes.put(name, Node.open(settings, environment, SMALL));
    }
    router = new Router(this::carry, this, random, NAMES, Integer.MAX_VALUE);
    resender = new Resender(router, this, random, Integer.MAX_VALUE);
  }

  Node node(String name) {
    return requireNonNull(nodes.get(name));
  }

  boolean isReady() {
    return nodes.values().stream().allMatch(Node::isReady);
  }

  Resender client() {
    return resender;
  }

  /** Whatever was sent in the last step arrives in this one. */
  void step(long millis) {
    clock.advanceMillis(millis);
    for (int due = inTransit.size(); due > 0; due--) {
      inTransit.remove().run();
    }
    workers.runAll();
    timers.runDue();
    nodes.values().forEach(Node::turn);
  }

  @Override
  public long nanos() {
    return clock.nanos();
  }

  @Override
  public long wallMillis() {
    return clock.wallMillis();
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    timers.after(Math.ceilDiv(delayNanos, 1_000_000), task);
  }

  @Override
  public void close() throws IOException {
    for (Node node : nodes.values()) {
      node.close();
    }
  }

  /** Goes through the wire format both ways, since its rare answers need warming too. */
  private void carry(String address, long id, long timeoutMs, Request request, Position position) {
    FrameWriter frames = new FrameWriter();
    frames.request(id, timeoutMs, request);
    Frames.RequestHandler server =
        new Frames.RequestHandler() {
          @Override
          public void request(long id, long timeoutMs, Request decoded) {
            long deadline = nanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
            inTransit.add(
                () ->
                    node(address)
                        .attempt(
                            decoded, position, deadline, answer -> carryBack(address, id, answer)));
          }

          @Override
          public void invalid(long id, Answer answer) {
            carryBack(address, id, answer);
          }
        };
    frames.drainTo(
        (bytes, offset, length) ->
            Frames.readRequests(
                bytes, offset + Frames.LENGTH_BYTES, length - Frames.LENGTH_BYTES, server));
  }

  private void carryBack(String address, long id, Answer answer) {
    FrameWriter frames = new FrameWriter();
    frames.answer(id, answer);
    Frames.AnswerHandler client =
        (_, decoded) -> inTransit.add(() -> router.answered(address, id, decoded));
    frames.drainTo(
        (bytes, offset, length) ->
            Frames.readAnswers(
                bytes, offset + Frames.LENGTH_BYTES, length - Frames.LENGTH_BYTES, client));
  }
}
