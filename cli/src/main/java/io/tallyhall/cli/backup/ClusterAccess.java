package io.tallyhall.cli.backup;

import io.tallyhall.api.Status;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.server.security.Webhook;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A cluster's nodes and the time: over HTTP in the command, in memory in tests. */
public interface ClusterAccess {
  /** A call failed, and another try may succeed. Any other exception ends the command. */
  final class Unavailable extends IOException {
    public Unavailable(String message) {
      super(message);
    }
  }

  /** Work on one item. */
  interface Task<T> {
    void run(T item) throws IOException;
  }

  /** Has empty nodes found a cluster for a restore. Throws if theirs can take none. */
  default void foundForRestore() throws IOException {}

  /** The names of the cluster's members. */
  List<String> nodes() throws IOException;

  /** One attempt. A {@link BackupReply.Failed} is thrown, as {@link #failure} makes it. */
  <R extends BackupReply> R call(String node, BackupRequest request, Class<R> reply)
      throws IOException;

  /** Makes a token exist, unless one has its name. */
  void restoreToken(String name, String stored) throws IOException;

  void restoreWebhook(Webhook webhook) throws IOException;

  /** Runs the tasks in any order, up to that many at once. */
  <T> void forEach(List<T> items, int atOnce, Task<T> task) throws IOException;

  /** How long to keep trying one step. */
  Duration timeout();

  /** Monotonic. */
  long millis();

  void pause(long millis) throws IOException;

  static IOException failure(String node, Status status, String message) {
    return switch (status) {
      case BUSY, MOVING, UNKNOWN, NOT_FOUND -> new Unavailable(node + ": " + message);
      default -> new IOException(message);
    };
  }
}
