package io.tallyhall.node.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.platform.Environment;
import io.tallyhall.range.RangeMachine;
import io.tallyhall.replication.host.ReplicaHost;
import io.tallyhall.storage.records.RecordStore;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a restore's keys, which come to each replica directly and pass through no log. */
final class LoadService {
  static final String NO_ROOM =
      "no room for more key records; the cluster needs more disk or index memory";

  private static final int MAX_LOADS = 32;
  private static final long IDLE_MS = 10_000;
  private static final BackupReply NO_REPLICA =
      new BackupReply.Failed(Status.MOVING, "this node has no such replica");

  private final Environment environment;
  private final ReplicaHost host;
  private final RecordStore records;
  private final Map<Bounds, KeyLoad> loads = new LinkedHashMap<>();

  LoadService(Environment environment, ReplicaHost host, RecordStore records) {
    this.environment = environment;
    this.host = host;
    this.records = records;
  }

  /** Whether this node has synced all the restore's keys within the bounds. */
  boolean hasAll(Bounds bounds) {
    return records.hasRestored(bounds)
        && loads.values().stream()
            .noneMatch(load -> load.isSyncing() && load.bounds.overlaps(bounds));
  }

  BackupReply loaded(BackupRequest.Loaded asked) {
    LedgerState ledger = ledgerWith(asked.range(), asked.bounds());
    return ledger == null
        ? NO_REPLICA
        : new BackupReply.Loaded(hasAll(asked.bounds()) || ledger.restoreState().isFinished());
  }

  void load(BackupRequest.Load page, Consumer<BackupReply> reply) {
    BackupReply refusal = page.page() == 0 ? begin(page) : null;
    KeyLoad load = loads.get(page.bounds());
    if (refusal != null) {
      reply.accept(refusal);
    } else if (load == null) {
      reply.accept(new BackupReply.Failed(Status.NOT_FOUND, "no such load is open"));
    } else {
      load.take(page, reply);
    }
  }

  private @Nullable BackupReply begin(BackupRequest.Load first) {
    LedgerState ledger = ledgerWith(first.range(), first.bounds());
    if (ledger == null) {
      return NO_REPLICA;

    } else if (host.progress(first.range()).applied() < first.index()) {
      return new BackupReply.Failed(Status.BUSY, "this replica is behind its leader");
    } else if (!ledger.restoreState().isLoading()
        || ledger.restoreState().backup() != first.restore()) {
      return new BackupReply.Failed(Status.BUSY, "this replica is not loading that restore");
    }
    // An earlier try has left these.
    loads.values().stream()
        .filter(old -> old.bounds.overlaps(first.bounds()) && !old.isSyncing())
        .forEach(KeyLoad::close);
    loads.values().removeIf(KeyLoad::isOver);
    if (loads.size() == MAX_LOADS || loads.containsKey(first.bounds())) {
      return new BackupReply.Failed(Status.BUSY, "this node is still writing other keys");
    }
    KeyLoad load = new KeyLoad(first.bounds(), ledger, records);
    loads.put(load.bounds, load);
    closeOnceIdle(load);
    return null;
  }

  private @Nullable LedgerState ledgerWith(long range, Bounds bounds) {
    return host.machine(range) instanceof RangeMachine machine
            && bounds.contains(bounds.first())
            && machine.ledger().state().bounds().covers(bounds)
        ? machine.ledger().state()
        : null;
  }

  /** An interrupted restore must not keep files and their memory. */
  private void closeOnceIdle(KeyLoad load) {
    long pages = load.pages();
    environment
        .timers()
        .after(
            IDLE_MS,
            () -> {
              if (load.pages() > pages || load.isSyncing()) {
                closeOnceIdle(load);
              } else {
                load.close();
                loads.remove(load.bounds, load);
              }
            });
  }
}
