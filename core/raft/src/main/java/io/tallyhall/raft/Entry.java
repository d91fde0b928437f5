package io.tallyhall.raft;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.OptionalLong;

/** One log entry. Nobody changes {@code command} once it is proposed. */
public record Entry(long term, long index, int kind, byte[] command) {
  /** Opens a leader's term. It may have a {@link #signer}, or {@link #millisSinceALoss}. */
  public static final int NO_OP = 0;

  /** Holds a {@link Membership}. */
  public static final int MEMBERSHIP = 1;

  /** Kinds from here to 255 mean whatever the host likes. */
  public static final int FIRST_HOST_KIND = 2;

  static Entry of(Membership membership) {
    var command = new ByteWriter();
    membership.write(command);
    return new Entry(
        membership.since().term(), membership.since().index(), MEMBERSHIP, command.toArray());
  }

  static byte[] signedBy(long signer) {
    return new ByteWriter().fixed64(signer).toArray();
  }

  /** Longer than a signature, so that a release without marks takes it for an empty entry. */
  static byte[] afterALoss(long millisSince) {
    return new ByteWriter().fixed64(History.UNSIGNED).varint(millisSince).toArray();
  }

  /** If commits may be missing before this entry: they were made at least this much earlier. */
  public OptionalLong millisSinceALoss() {
    return kind == NO_OP && command.length > Long.BYTES
        ? OptionalLong.of(new ByteReader(command, Long.BYTES, command.length - Long.BYTES).varint())
        : OptionalLong.empty();
  }

  /** See {@link History}. */
  long signer() {
    return kind == NO_OP && command.length == Long.BYTES
        ? new ByteReader(command).fixed64()
        : History.UNSIGNED;
  }

  /** The signer in force from this entry on, given the one before. */
  long signerAfter(long previous) {
    return signer() == History.UNSIGNED ? previous : signer();
  }

  public LogId id() {
    return new LogId(term, index);
  }

  /** Only for an entry of kind {@link #MEMBERSHIP}. */
  public Membership membership() {
    return Membership.read(new ByteReader(command));
  }

  public void write(ByteWriter out) {
    out.varint(term).varint(index).u8(kind).bytes(command);
  }

  public static Entry read(ByteReader in) {
    return new Entry(in.varint(), in.varint(), in.u8(), in.bytes());
  }
}
