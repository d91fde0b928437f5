package io.tallyhall.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslContext;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a node holds for all its callers: requests that have not run, and answers that have
 * not been read. Over the bound it closes the connections that have held most for longest.
 */
public final class CallerMemory {
  /** Above the largest answer: a full batch with the usage of 64 limits in each item. */
  private static final long LEAST_BYTES = 32 << 20;

  private static final long MOST_BYTES = 256 << 20;

  /** So far below zero that no later change brings a share's count back. */
  private static final long CLOSED = Long.MIN_VALUE / 2;

  private record Candidate(Share share, double byteNanos) {}

  private final long maxBytes;
  private final LongSupplier nanos;
  private final Set<Share> shares = ConcurrentHashMap.newKeySet();
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicLong evictions = new AtomicLong();

  public CallerMemory(long maxBytes, LongSupplier nanos) {
    this.maxBytes = maxBytes;
    this.nanos = nanos;
  }

  /** Unread answers are in direct memory, which the JVM caps at the heap's size. */
  public static long boundFor(long maxHeapBytes) {
    return Math.clamp(maxHeapBytes / 8, Math.min(LEAST_BYTES, maxHeapBytes / 4), MOST_BYTES);
  }

  /** Call before a codec is added, since the share counts the bytes written through it. */
  public Share open(Channel channel) {
    return open(channel, null);
  }

  /** The same, and puts TLS into the pipeline, so that what it holds counts too. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public Share open(Channel channel, @Nullable SslContext tls) {
    Share share = new Share(channel);
    if (tls != null) {
      CountedTls.addTo(channel, tls, share::setUndecrypted);
    }
    channel.pipeline().addLast(share);
    shares.add(share);
    channel.closeFuture().addListener(_ -> share.forget());
    return share;
  }

  public long heldBytes() {
    return heldBytes.get();
  }

  public long maxBytes() {
    return maxBytes;
  }

  /** How many connections were closed to make room. */
  public long evictions() {
    return evictions.get();
  }

  /** Frees an eighth more than it must, so that a full node does not sort for every request. */
  private synchronized void makeRoom() {
    if (heldBytes.get() <= maxBytes) {
      return;
    }
    long now = nanos.getAsLong();
    // A small request that waits long, as through a failover, is not what filled the node.
    long holders = shares.stream().filter(share -> share.bytes.get() > 0).count();
    long halfTheMean = heldBytes.get() / Math.max(1, 2 * holders);
    List<Candidate> worstFirst =
        shares.stream()
            .filter(share -> share.bytes.get() > halfTheMean)
            .map(share -> new Candidate(share, share.byteNanos(now)))
            .sorted(Comparator.comparingDouble(Candidate::byteNanos).reversed())
            .toList();
    for (Candidate candidate : worstFirst) {
      if (heldBytes.get() <= maxBytes - maxBytes / 8) {
        return;
      }
      evictions.incrementAndGet();
      candidate.share().forget();
      Sockets.abort(candidate.share().channel);
    }
  }

  /** One connection's part, changed only on that connection's thread. */
  public final class Share extends ChannelOutboundHandlerAdapter {
    private final Channel channel;
    private final AtomicLong bytes = new AtomicLong();
    private volatile long progressNanos;
    private long undecodedBytes;
    private long undecryptedBytes;

    private Share(Channel channel) {
      this.channel = channel;
    }

    /** May close this connection, or others. */
    public void take(long count) {
      change(count);
      if (heldBytes.get() > maxBytes) {
        makeRoom();
      }
    }

    public void giveBack(long count) {
      change(-count);
    }

    /** What the connection's decoder holds now. */
    public void setUndecoded(long count) {
      long more = count - undecodedBytes;
      undecodedBytes = count;
      if (more != 0) {
        take(more);
      }
    }

    /** What the connection's TLS holds now. */
    public void setUndecrypted(long count) {
      long more = count - undecryptedBytes;
      undecryptedBytes = count;
      if (more != 0) {
        take(more);
      }
    }

    /** The connection has shown that it is no caller's, and counts no longer. */
    void leave() {
      forget();
      channel.pipeline().remove(this);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      int size = ((ByteBuf) message).capacity();
      context.write(message, promise.unvoid().addListener(_ -> giveBack(size)));
      take(size);
    }

    private void change(long count) {
      long before = bytes.getAndAdd(count);
      if (before > CLOSED / 2) {
        heldBytes.addAndGet(count);
        if (before == 0 || count < 0) {
          progressNanos = nanos.getAsLong();
        }
      }
    }

    private double byteNanos(long nowNanos) {
      return (double) bytes.get() * Math.max(1, nowNanos - progressNanos);
    }

    private void forget() {
      shares.remove(this);
      long last = bytes.getAndSet(CLOSED);
      if (last > CLOSED / 2) {
        heldBytes.addAndGet(-last);
      }
    }
  }
}
