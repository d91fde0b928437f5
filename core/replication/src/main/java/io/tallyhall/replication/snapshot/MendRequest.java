package io.tallyhall.replication.snapshot;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.raft.History;
import io.tallyhall.storage.records.RecordSpan;
import java.util.List;

/**
 * What a replica has lost, and what another must have applied to have all of that.
 *
 * @param history the asker's. A replica with later signatures may be from a trial.
 * @param heldFiles the fingerprints of the sound files that the asker has of the span
 */
public record MendRequest(RecordSpan span, long index, History history, List<Long> heldFiles) {
  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    span.bounds().write(out);
    history.write(out.varint(span.fromMs()).varint(span.throughMs()).varint(index));
    return out.list(heldFiles, (file, to) -> to.fixed64(file)).toArray();
  }

  public static MendRequest decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new MendRequest(
        new RecordSpan(Bounds.read(in), in.varint(), in.varint()),
        in.varint(),
        History.read(in),
        in.list(ByteReader::fixed64));
  }
}
