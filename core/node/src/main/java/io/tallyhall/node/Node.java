package io.tallyhall.node;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.Environment;
import java.io.IOException;
import java.util.SortedMap;
import java.util.function.Consumer;

/**
 * One node, without I/O. Every method belongs to the decision thread, whose driver loops: hand over
 * inputs and {@link Workers} callbacks, call {@link #turn}, sleep until input or the time returned.
 * A callback may run before the call that it was given to returns.
 */
public final class Node {
  private Node() {}

  /** Reads the data folder, blocking; founding or joining follows in later turns. */
  public static Node open(NodeSettings settings, Environment environment) throws IOException {
    return new Node();
  }

  /** Takes a frame from another node's {@link Network#send}. A malformed one is dropped. */
  public void receive(byte[] frame) {}

  /** The connection to that peer address was reset or refused, so its process is probably gone. */
  public void connectionLost(String peerAddress) {}

  /**
   * Serves the request if this node leads {@code position}, and otherwise answers {@code moving}
   * with no delay and the best route known. Any node answers {@link Request.FindRoutes}.
   */
  public void attempt(
      Request request, Position position, long deadlineNanos, Consumer<Answer> answer) {}

  /** Replies exactly once, within a few minutes at most. */
  public void admin(AdminRequest request, Consumer<AdminReply> reply) {}

  /** Gives the cluster's settings now if they are known, and after every change; unmodifiable. */
  public void watchSettings(Consumer<SortedMap<String, String>> listener) {}

  /** A member that knows the time, and whose replicas have caught up with their leaders. */
  public boolean isReady() {
    return false;
  }

  public NodeStats stats() {
    return new NodeStats(0, 0, 0, 0, 0, 0, false, 0);
  }

  /** Before a graceful stop: gives away all leadership, then runs {@code done}, within 5 s. */
  public void handOver(Runnable done) {}

  /** Does all that is due, and returns the {@link Clock#nanos} by which it must run again. */
  public long turn() {
    return Long.MAX_VALUE;
  }
}
