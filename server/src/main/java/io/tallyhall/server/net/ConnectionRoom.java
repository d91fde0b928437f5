package io.tallyhall.server.net;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The files and the heap that accepted connections may take, so that no crowd at one port leaves
 * the node, or another port, without any.
 */
public final class ConnectionRoom {
  /** Of the heap, measured on idle connections. BoringSSL keeps its state elsewhere. */
  private static final int CONNECTION_BYTES = 4_500;

  private static final int JDK_TLS_CONNECTION_BYTES = 11_000;
  private static final long LEAST_HEAP_BYTES = 4 << 20;

  private final SharedRoom files;
  private final SharedRoom heap;

  ConnectionRoom(OpenFiles openFiles, long heapBytes) {
    files = new SharedRoom(openFiles::roomBeside, 8);
    heap = new SharedRoom(_ -> Math.max(LEAST_HEAP_BYTES, heapBytes), 32);
  }

  /** Call once the node's data is open. */
  public static ConnectionRoom ofThisProcess(long heapBytes, LongSupplier nanos)
      throws IOException {
    return new ConnectionRoom(OpenFiles.ofThisProcess(nanos), heapBytes);
  }

  public ConnectionLimit newPort(int maxConnections, @Nullable SslContext tls) {
    int bytes = tls instanceof JdkSslContext ? JDK_TLS_CONNECTION_BYTES : CONNECTION_BYTES;
    return newPortOf(maxConnections, bytes);
  }

  /** For connections that each take so much memory. */
  public ConnectionLimit newPortOf(int maxConnections, int bytes) {
    return new ConnectionLimit(maxConnections, files.newPart(1), heap.newPart(bytes));
  }

  /** How many connections all ports together may have, by the limit on open files. */
  public long byFiles() {
    return files.size();
  }

  /** The same by the heap, if all are of the cheapest kind. */
  public long byHeap() {
    return heap.size() / CONNECTION_BYTES;
  }
}
