package io.tallyhall.cluster.net;

import java.util.regex.Pattern;

/**
 * The peer address of one lane: its node's, followed by {@code /N} unless it is the first.
 *
 * @param node {@code host:port}
 */
public record LaneAddress(String node, int lane) {
  public static final int MOST_LANES = 16;

  private static final Pattern NUMBER = Pattern.compile("[1-9][0-9]?");

  public static LaneAddress parse(String address) {
    int slash = address.lastIndexOf('/');
    String lane = slash < 0 ? "" : address.substring(slash + 1);
    return slash < 0 || !NUMBER.matcher(lane).matches()
        ? new LaneAddress(address, 0)
        : new LaneAddress(address.substring(0, slash), Integer.parseInt(lane));
  }

  @Override
  public String toString() {
    return lane == 0 ? node : node + "/" + lane;
  }
}
