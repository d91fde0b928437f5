package io.tallyhall.node.rehearsal;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.node.Node;
import io.tallyhall.node.Tuning;
import io.tallyhall.platform.Timers;
import io.tallyhall.platform.Zones;
import io.tallyhall.platform.inmemory.HeapDisk;
import io.tallyhall.replication.ReplicationSettings;
import io.tallyhall.routing.Resender;
import io.tallyhall.routing.Router;
import io.tallyhall.routing.Scheduler;
import io.tallyhall.storage.StorageSettings;
import io.tallyhall.wire.FrameWriter;
import io.tallyhall.wire.Frames;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Four nodes and a client on one thread, with disks in memory and time that moves by steps. */
final class RehearsalCluster implements Scheduler, AutoCloseable {
  static final List<String> NAMES = List.of("a", "b", "c", "d");

  private static final long NO_ATTEMPT = Long.MAX_VALUE;

  private static final Tuning SMALL =
      new Tuning(
          new StorageSettings(64 << 10, 64 << 10, 512, 1 << 10, Long.MAX_VALUE, 0),
          new ReplicationSettings(64 << 10, 64 << 10, 64 << 20, 2),
          PlacementSettings.DEFAULTS,
          UnaryOperator.identity(),
          Tuning.NO_OBSERVER);

  private final SteppedCluster cluster = new SteppedCluster(NAMES, SMALL, Zones.UTC_ONLY);
  private final Timers timers = new Timers(cluster.clock());
  private final Router router;
  private final Resender resender;

  RehearsalCluster(RandomGenerator random) throws IOException {
    cluster.sendAlertsTo((_, taken) -> cluster.inNextStep(() -> taken.accept(true)));
    for (String name : NAMES) {
      cluster.start(name, new HeapDisk(), random);
    }
    router = new Router(this::carry, this, random, NAMES, Integer.MAX_VALUE);
    // Or a flood would wait here, and not at the node.
    NAMES.forEach(name -> router.resizeWindow(name, Integer.MAX_VALUE));
    resender = new Resender(router, this, random, Integer.MAX_VALUE);
  }

  Node node(String name) {
    return cluster.node(name);
  }

  boolean isReady() {
    return cluster.isReady();
  }

  Resender client() {
    return resender;
  }

  /** Asks every node, as a caller does whose reserve was allowed after its timeout. */
  void poll(Request.Decide reserve, Answer.HoldView hold) {
    Position position = reserve.position();
    Route route = router.route(position);
    if (route != null) {
      var poll =
          new Request.ConfirmHold(reserve.workspace(), position, route.range(), hold.expiresAtMs());
      NAMES.forEach(name -> carry(name, NO_ATTEMPT, 0, poll, position));
    }
  }

  void step(long millis) {
    cluster.step(millis);
    timers.runDue();
  }

  @Override
  public long nanos() {
    return cluster.clock().nanos();
  }

  @Override
  public long wallMillis() {
    return cluster.clock().wallMillis();
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    timers.after(Math.ceilDiv(delayNanos, 1_000_000), task);
  }

  @Override
  public void close() throws IOException {
    for (Node node : cluster.nodes()) {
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
            cluster.inNextStep(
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
        (_, decoded) -> cluster.inNextStep(() -> router.answered(address, id, decoded));
    frames.drainTo(
        (bytes, offset, length) ->
            Frames.readAnswers(
                bytes, offset + Frames.LENGTH_BYTES, length - Frames.LENGTH_BYTES, client));
  }
}
