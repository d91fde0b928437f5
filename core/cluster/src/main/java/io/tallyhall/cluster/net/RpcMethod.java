package io.tallyhall.cluster.net;

/** A kind of call between nodes: its name on the wire, and the records asked and answered. */
public record RpcMethod<Q, R>(String name, Class<Q> question, Class<R> reply) {
  /** A question or reply that has nothing to say. */
  public record Nothing() {}

  public static final Nothing NOTHING = new Nothing();
}
