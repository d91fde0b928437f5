package io.tallyhall.audit;

import io.tallyhall.api.Answer;
import io.tallyhall.api.DecideBytes;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.audit.history.Exchange;
import io.tallyhall.audit.limits.AuditedWorkspace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Keys that were only ever turned away, and that their callers have given up. A flood leaves
 * millions each second, so until they are asked about they are bytes, which the collector skips.
 */
final class RefusedKeys {
  private static final int KEYS_PER_CHUNK = 1_024;

  private record Chunk(List<AuditedWorkspace> workspaces, byte[] attempts) {}

  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private final List<AuditedWorkspace> workspaces = new ArrayList<>();
  private final ByteWriter attempts = new ByteWriter();

  void add(AuditedWorkspace workspace, Exchange refused) {
    workspaces.add(workspace);
    Request.Decide request = refused.decide();
    DecideBytes.write(request, attempts.u8(request.op().ordinal()));
    DecideBytes.writeOptions(request, attempts);
    attempts.fixed64(refused.start()).fixed64(refused.end()).bool(refused.status() == Status.BUSY);
    if (workspaces.size() == KEYS_PER_CHUNK) {
      endChunk();
    }
  }

  /** The refusals come back without their messages and hints. */
  void drainTo(BiConsumer<AuditedWorkspace, Exchange> taker) {
    endChunk();
    for (Chunk chunk; (chunk = chunks.poll()) != null; ) {
      ByteReader in = new ByteReader(chunk.attempts());
      for (AuditedWorkspace workspace : chunk.workspaces()) {
        Request sent = DecideBytes.readOptions(DecideBytes.read(in.oneOf(Op.values()), in), in);
        Exchange refused = new Exchange(sent, in.fixed64());
        long end = in.fixed64();
        Status status = in.bool() ? Status.BUSY : Status.MOVING;
        taker.accept(workspace, refused.finish(new Answer.Retry(status, "", 0, null), end));
      }
    }
  }

  private void endChunk() {
    chunks.add(new Chunk(List.copyOf(workspaces), attempts.toArray()));
    workspaces.clear();
    attempts.clear();
  }
}
