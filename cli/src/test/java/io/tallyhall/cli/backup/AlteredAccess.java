package io.tallyhall.cli.backup;

import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.server.security.Webhook;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;

/** A cluster in memory whose nodes' replies are changed on their way. */
record AlteredAccess(MemoryAccess cluster, BiFunction<String, BackupReply, BackupReply> alter)
    implements ClusterAccess {
  @Override
  public List<String> nodes() {
    return cluster.nodes();
  }

  @Override
  public <R extends BackupReply> R call(String node, BackupRequest request, Class<R> reply)
      throws IOException {
    BackupReply altered = alter.apply(node, cluster.call(node, request, reply));
    if (altered instanceof BackupReply.Failed failed) {
      throw ClusterAccess.failure(node, failed.status(), failed.message());
    }
    return reply.cast(altered);
  }

  @Override
  public void restoreToken(String name, String stored) {
    cluster.restoreToken(name, stored);
  }

  @Override
  public <T> void forEach(List<T> items, int atOnce, Task<T> task) throws IOException {
    cluster.forEach(items, atOnce, task);
  }

  @Override
  public Duration timeout() {
    return cluster.timeout();
  }

  @Override
  public long millis() {
    return cluster.millis();
  }

  @Override
  public void pause(long millis) {
    cluster.pause(millis);
  }

  @Override
  public void restoreWebhook(Webhook webhook) {
    cluster.restoreWebhook(webhook);
  }
}
