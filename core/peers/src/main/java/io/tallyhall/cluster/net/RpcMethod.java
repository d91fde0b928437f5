package io.tallyhall.cluster.net;

/**
 * A kind of call between nodes: its name on the wire, and the records asked and answered.
 *
 * @param repetitive few different values pass, so their JSON is worth remembering
 */
public record RpcMethod<Q, R>(String name, Class<Q> question, Class<R> reply, boolean repetitive) {
  /** A question or reply that has nothing to say. */
  public record Nothing() {}

  public static final Nothing NOTHING = new Nothing();

  public RpcMethod(String name, Class<Q> question, Class<R> reply) {
    this(name, question, reply, false);
  }
}
