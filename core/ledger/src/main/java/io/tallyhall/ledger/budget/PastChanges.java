package io.tallyhall.ledger.budget;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A workspace's latest changes, with their answers. It never changes, so images share it. */
public final class PastChanges {
  public static final int MOST_KEPT = 1_024;
  static final PastChanges NONE = new PastChanges(List.of());

  /** Each begins with its id. */
  private final List<byte[]> encoded;

  private PastChanges(List<byte[]> encoded) {
    this.encoded = encoded;
  }

  /** Null unless the request is a copy of one of them. */
  public @Nullable Answer answerTo(Request request) {
    long changeId = PastChange.idOf(request);
    return encoded.stream()
        .filter(change -> new ByteReader(change).fixed64() == changeId)
        .map(change -> PastChange.read(new ByteReader(change)))
        .filter(change -> change.isOf(request))
        .map(PastChange::answer)
        .findAny()
        .orElse(null);
  }

  public boolean isEmpty() {
    return encoded.isEmpty();
  }

  /** Oldest first. */
  public List<PastChange> all() {
    return encoded.stream().map(ByteReader::new).map(PastChange::read).toList();
  }

  PastChanges plus(List<PastChange> later) {
    List<byte[]> all = new ArrayList<>(encoded);
    for (PastChange change : later) {
      ByteWriter out = new ByteWriter();
      change.write(out);
      all.add(out.toArray());
    }
    return new PastChanges(
        List.copyOf(all.subList(Math.max(0, all.size() - MOST_KEPT), all.size())));
  }

  Footprint footprint() {
    return Footprint.ofChanges(encoded);
  }

  void write(ByteWriter out) {
    out.list(encoded, (change, to) -> to.raw(change, 0, change.length));
  }
}
