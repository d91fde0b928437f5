package io.tallyhall.node.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.rules.ReadableRecords;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.node.backup.BackupRequest.Load;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.records.RecordImport;
import io.tallyhall.storage.records.RecordStore;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The pages of one {@link Load} on their way into files. One arrives while the last is written. */
final class KeyLoad {
  final Bounds bounds;

  private final RecordImport records;
  private @Nullable Consumer<BackupReply> waiting;
  private BackupReply.@Nullable Failed failure;
  private long nextPage;
  private int unwritten;

  /** The caller is answered once only so many chunks are unwritten. */
  private int answerAt = -1;

  private boolean ending;

  KeyLoad(Bounds bounds, LedgerState ledger, RecordStore store) {
    this.bounds = bounds;
    var readable = new ReadableRecords(ledger.accounts(), bounds, ledger.timeMs());
    records = store.beginRestore(bounds, ledger.timeMs(), readable::has);
  }

  /** The store may count its records already, though they are not yet durable. */
  boolean isSyncing() {
    return ending && waiting != null;
  }

  boolean isOver() {
    return failure != null || (ending && waiting == null);
  }

  long pages() {
    return nextPage;
  }

  void take(Load page, Consumer<BackupReply> reply) {
    if (failure != null) {
      reply.accept(failure);
    } else if (waiting != null) {
      reply.accept(new BackupReply.Failed(Status.BUSY, "an earlier page is being written"));
    } else if (page.page() == nextPage - 1) {
      reply.accept(new BackupReply.Done());
    } else if (page.page() != nextPage || ending) {
      reply.accept(new BackupReply.Failed(Status.NOT_FOUND, "this load has started over"));
    } else {
      nextPage++;
      waiting = reply;
      answerAt = -1;
      ending = page.chunks().isEmpty();
      if (ending) {
        records.finish(() -> answer(new BackupReply.Done()), this::failed);
      } else {
        write(page.chunks());
      }
    }
  }

  void close() {
    end(new BackupReply.Failed(Status.NOT_FOUND, "the load was closed"));
  }

  private void write(List<byte[]> chunks) {
    // Only the first page waits for its own check. A later one's fault is told with the next.
    answerAt = nextPage == 1 ? 0 : chunks.size();
    chunks.forEach(chunk -> records.add(chunk, () -> count(-1), this::failed));
    count(chunks.size());
  }

  private void count(int chunks) {
    unwritten += chunks;
    if (unwritten <= answerAt) {
      answer(new BackupReply.Done());
    }
  }

  private void failed(IOException cause) {
    end(
        cause instanceof DamagedException
            ? new BackupReply.Failed(Status.INVALID, String.valueOf(cause.getMessage()))
            : new BackupReply.Failed(Status.BUSY, LoadService.NO_ROOM));
  }

  private void end(BackupReply.Failed why) {
    failure = why;
    records.abandon();
    answer(why);
  }

  private void answer(BackupReply reply) {
    Consumer<BackupReply> caller = waiting;
    waiting = null;
    if (caller != null) {
      caller.accept(reply);
    }
  }
}
