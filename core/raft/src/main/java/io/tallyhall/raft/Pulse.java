package io.tallyhall.raft;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * One node's heartbeat to another, for all the groups that sleep between them.
 *
 * @param run see {@link PeerNodes#ownRun}
 * @param wantsPulses replicas of the sender rely on the receiver's pulses
 * @param tick the sender's count of ticks
 * @param echo the {@code tick} of the last pulse that the sender has had from the receiver
 */
public record Pulse(long run, boolean wantsPulses, long tick, long echo) {
  public byte[] encode() {
    return new ByteWriter().fixed64(run).bool(wantsPulses).varint(tick).varint(echo).toArray();
  }

  public static Pulse decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new Pulse(in.fixed64(), in.bool(), in.varint(), in.varint());
  }
}
