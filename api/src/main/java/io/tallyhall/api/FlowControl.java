package io.tallyhall.api;

/**
 * What a node asks of one connection. It holds until the next one.
 *
 * @param window how many requests may be unanswered
 * @param paceMicros the least time between two writes
 */
public record FlowControl(int window, int paceMicros) {
  /** In force until the node has said otherwise. */
  public static final FlowControl INITIAL = new FlowControl(256, 0);

  /** A longer pace would delay pings until a healthy node is taken for gone. */
  public static final int MAX_PACE_MICROS = 50_000;
}
