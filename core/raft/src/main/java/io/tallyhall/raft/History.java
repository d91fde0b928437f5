package io.tallyhall.raft;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The signatures in a log, oldest first, including those in entries that are compacted away.
 *
 * <p>Copies of a group that run apart use the same terms and indexes for other entries. But a copy
 * has to be started, and each run of a replica signs the log with a random number when it first
 * leads. So the two logs have different signers from the copy's first entry on.
 */
public record History(List<Signature> signatures) {
  /** The signer of the entries before the first signature. */
  public static final long UNSIGNED = 0;

  public static final History NONE = new History(List.of());

  /** The entry at {@code index} was the first that this run of a replica made. */
  public record Signature(long index, long signer) {}

  /** Names an entry across all copies of its group. */
  public record Mark(LogId entry, long signer) {
    public void write(ByteWriter out) {
      entry.write(out);
      out.fixed64(signer);
    }

    public static Mark read(ByteReader in) {
      return new Mark(LogId.read(in), in.fixed64());
    }
  }

  /** The last to have signed at or before that index. */
  public long signerAt(long index) {
    for (int at = signatures.size() - 1; at >= 0; at--) {
      if (signatures.get(at).index() <= index) {
        return signatures.get(at).signer();
      }
    }
    return UNSIGNED;
  }

  /** This history once the log has gained that entry at its end. */
  public History after(Entry entry) {
    if (entry.signer() == UNSIGNED) {
      return this;
    }
    var signature = new Signature(entry.index(), entry.signer());
    return new History(Stream.concat(signatures.stream(), Stream.of(signature)).toList());
  }

  History through(long index) {
    return isEmpty() || signatures.getLast().index() <= index
        ? this
        : new History(signatures.stream().filter(one -> one.index() <= index).toList());
  }

  boolean isSignedBy(long signer) {
    return signatures.stream().anyMatch(one -> one.signer() == signer);
  }

  public boolean isEmpty() {
    return signatures.isEmpty();
  }

  public void write(ByteWriter out) {
    out.list(signatures, (one, to) -> to.varint(one.index()).fixed64(one.signer()));
  }

  public static History read(ByteReader in) {
    List<Signature> signatures = in.list(_ -> new Signature(in.varint(), in.fixed64()));
    for (int at = 1; at < signatures.size(); at++) {
      if (signatures.get(at).index() <= signatures.get(at - 1).index()) {
        throw new MalformedException("a history's signatures are out of order");
      }
    }
    return new History(signatures);
  }
}
