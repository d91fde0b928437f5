package io.tallyhall.transport.socket;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.AttributeKey;
import io.netty.util.UncheckedBooleanSupplier;
import io.tallyhall.wire.ByteSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A channel's one handler, from the socket through TLS to a listener and back. A message costs no
 * buffer, promise or pipeline stage; only what the kernel does not take at once waits in the
 * channel. It is made and used on the channel's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach the listener.
public final class DirectSocket extends ChannelInboundHandlerAdapter implements ByteSink {
  /** Allows a round trip of 3 s. The kernel repeats its first packet meanwhile. */
  public static final int CONNECT_TIMEOUT_MS = 4_000;

  /**
   * While this holds, all that the socket sends passes the channel's outbound handlers, where a
   * test may hold it back. Set it before the socket is made.
   */
  public static final AttributeKey<BooleanSupplier> DETOUR = AttributeKey.valueOf("detour");

  /** What {@link #received} throws closes the socket. */
  public interface Listener {
    /** The socket may be written from now on. */
    default void opened() {}

    /** The bytes are reused once this returns. */
    void received(byte[] bytes, int offset, int length);

    /** How many bytes have arrived and are kept for TLS, whenever that changes. */
    default void undecrypted(int bytes) {}

    /** While this is false, TLS records wait for {@link #takeHeldRecords}. */
    default boolean takesRecord() {
      return true;
    }

    /** The other side has ended TLS. True if the listener will close the socket by itself. */
    default boolean outlivesTls() {
      return false;
    }

    /** The channel's backlog has passed one of its water marks. */
    default void writabilityChanged() {}

    /**
     * Comes last, unless the channel never connected. The cause is null if either side chose to
     * close.
     */
    void closed(@Nullable Throwable cause);
  }

  /** How bytes leave the kernel while nothing else has happened to the socket. Only with epoll. */
  public interface Reads {
    Reads PLAIN = (socket, buffer, offset) -> socket.recv(buffer, offset, buffer.capacity());

    /**
     * Fills the buffer from that offset at most to its end, and may spoil what lies before it.
     * Returns how many bytes are new, and 0 or less if there are none.
     */
    int read(Socket socket, ByteBuffer buffer, int offset) throws IOException;

    /** Before the channel reads or closes the socket. */
    default void dropWhatWasRead(Socket socket) throws IOException {}
  }

  private static final byte[] NOTHING = {};

  private final Channel channel;
  private final Listener listener;
  private final ThreadBuffers buffers = ThreadBuffers.ofThisThread();
  private final @Nullable Socket descriptor;
  private final @Nullable TlsSession tls;
  private final @Nullable BooleanSupplier detour;
  private final int readOffset;
  private Reads reads = Reads.PLAIN;
  private byte[] undecrypted = NOTHING;
  private int reportedBytes;
  private long queuedBytes;
  private long readBytes;
  private boolean open = true;
  private boolean behind;
  private boolean tlsEnded;
  private volatile boolean endedBeforeDecrypted;

  /**
   * Takes over a channel that is not yet active.
   *
   * @param maxReadBytes in one round of the thread; at most 64 KiB
   */
  public DirectSocket(
      Channel channel, @Nullable SSLEngine engine, int maxReadBytes, Listener listener) {
    this.channel = channel;
    this.listener = listener;
    this.descriptor = channel instanceof UnixChannel unix ? (Socket) unix.fd() : null;
    this.tls = engine == null ? null : new TlsSession(engine, this, buffers);
    this.detour = channel.attr(DETOUR).get();
    this.readOffset = buffers.fromSocket.capacity() - maxReadBytes;
    channel.config().setRecvByteBufAllocator(new SharedReads());
    channel.pipeline().addFirst(this);
  }

  /** Before the first read. */
  public void readBy(Reads other) {
    reads = other;
  }

  public boolean isOpen() {
    return open;
  }

  /** Whether the last read took all that a round may, so that more is likely to be waiting. */
  public boolean isBehind() {
    return behind;
  }

  /** All that has been taken from the kernel. */
  public long readBytes() {
    return readBytes;
  }

  /** What the kernel has not yet taken. */
  public long queuedBytes() {
    return queuedBytes;
  }

  /** Sends a copy of the bytes. A failure closes the socket, and a closed socket drops them. */
  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (!open) {
      return;
    }
    try {
      if (tls == null) {
        copyToOutput(bytes, offset, length);
      } else {
        tls.encrypt(bytes, offset, length);
      }
      sendOutput();
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      end(e);
    }
  }

  /** What has arrived and is no text yet. */
  public int undecryptedBytes() {
    return undecrypted.length;
  }

  /** Whether some of that waits for the listener or a handshake, and not just for more bytes. */
  public boolean holdsRecords() {
    return undecrypted.length > 0 && !opensRecord();
  }

  /** Never from inside a read, since the thread's sockets share their buffers. */
  public void takeHeldRecords() {
    try {
      if (open && tls != null) {
        take(readOffset);
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      end(e);
    }
  }

  /** Tells the other side that nothing follows what was written, and drops all that it sends. */
  public void endTls() {
    try {
      if (open && tls != null) {
        tlsEnded = true;
        tls.sendLastAlert();
        sendOutput();
      }
    } catch (IOException | OutOfMemoryError e) {
      end(e);
    }
  }

  /** Drops what still waits in the channel. */
  public void close() {
    end(null);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) throws IOException {
    if (tls == null) {
      opened();
    } else if (open) {
      tls.begin();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) throws IOException {
    wasRead(((ByteBuf) read).writerIndex());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {}

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // Later, since this comes in the middle of a write.
    channel
        .eventLoop()
        .execute(
            () -> {
              if (open) {
                listener.writabilityChanged();
              }
            });
  }

  /** What came behind a handshake is still delivered once its tasks have run. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (tls == null || !tls.awaitsTasks() || !endedBeforeDecrypted) {
      end(null);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (tls != null && !tls.awaitsTasks()) {
      tls.release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    end(cause);
  }

  void opened() {
    if (open) {
      if (descriptor != null) {
        DirectReads.offer(channel, this);
      }
      listener.opened();
    }
  }

  /** False if the channel must read instead, and so find out why there are no bytes. */
  boolean read() {
    Socket socket = requireNonNull(descriptor);
    ByteBuffer input = buffers.fromSocket.clear();
    try {
      int size = open && socket.isOpen() ? reads.read(socket, input, readOffset) : 0;
      if (size <= 0) {
        return false;
      }
      wasRead(readOffset + size);
    } catch (IOException | RuntimeException | Error e) {
      end(e);
    }
    return true;
  }

  boolean opensRecord() {
    return open && !tlsEnded && !requireNonNull(tls).awaitsTasks() && listener.takesRecord();
  }

  void otherSideEndedTls() {
    tlsEnded = true;
    if (!listener.outlivesTls()) {
      close();
    }
  }

  void deliver(ByteBuffer text) {
    int length = text.remaining();
    if (open) {
      text.get(buffers.received, 0, length);
      listener.received(buffers.received, 0, length);
    }
  }

  /** Reads nothing until a handshake's tasks have run on another thread. */
  void pauseFor(Executor threads, Runnable tasks) {
    channel.config().setAutoRead(false);
    threads.execute(
        () -> {
          try {
            if (channel.isOpen() || endedBeforeDecrypted) {
              tasks.run();
            }
          } finally {
            resumeOnOwnThread();
          }
        });
  }

  ByteBuffer outputWithRoom(int bytes) throws IOException {
    if (buffers.toSocket.remaining() < bytes) {
      sendOutput();
    }
    return buffers.toSocket;
  }

  /** Always empties the buffer, which the thread's other sockets share. */
  void sendOutput() throws IOException {
    ByteBuffer output = buffers.toSocket;
    int size = output.position();
    output.clear();
    // The number of a closed descriptor may be another socket's by now.
    if (size == 0 || !channel.isOpen()) {
      return;
    }
    boolean waits = queuedBytes > 0 || (detour != null && detour.getAsBoolean());
    int sent = descriptor == null || waits ? 0 : descriptor.send(output, 0, size);
    if (sent < size) {
      queue(channel.alloc().ioBuffer(size - sent).writeBytes(output.slice(sent, size - sent)));
    }
  }

  private void queue(ByteBuf bytes) {
    int size = bytes.readableBytes();
    queuedBytes += size;
    channel.write(bytes).addListener(written -> dequeued(size, written.cause()));
    channel.flush();
  }

  private void dequeued(int size, @Nullable Throwable failure) {
    queuedBytes -= size;
    if (failure != null) {
      end(failure);
    }
  }

  private void copyToOutput(byte[] bytes, int offset, int length) throws IOException {
    for (int end = offset + length; offset < end; ) {
      ByteBuffer output = outputWithRoom(1);
      int size = Math.min(end - offset, output.remaining());
      output.put(bytes, offset, size);
      offset += size;
    }
  }

  private void dropWhatWasRead() throws IOException {
    if (descriptor != null && descriptor.isOpen()) {
      reads.dropWhatWasRead(descriptor);
    }
  }

  private void wasRead(int end) throws IOException {
    readBytes += end - readOffset;
    behind = end == buffers.fromSocket.capacity();
    take(end);
  }

  /** Takes what a read has left in the thread's buffer, up to {@code end}. */
  private void take(int end) throws IOException {
    ByteBuffer input = buffers.fromSocket.limit(end).position(readOffset);
    if (tls == null) {
      deliver(input);
      return;
    }
    if (undecrypted.length > 0) {
      input = behindUndecrypted(input);
      undecrypted = NOTHING;
    }
    tls.decrypt(input);
    if (open && !tlsEnded && input.hasRemaining()) {
      undecrypted = new byte[input.remaining()];
      input.get(undecrypted);
    }
    int kept = undecrypted.length + tls.absorbedBytes();
    if (kept != reportedBytes && open) {
      reportedBytes = kept;
      listener.undecrypted(kept);
    }
  }

  /** Part of a record fits in front of a read. What waited for a handshake may be a whole read. */
  private ByteBuffer behindUndecrypted(ByteBuffer read) {
    int start = readOffset - undecrypted.length;
    return start >= 0
        ? read.put(start, undecrypted).position(start)
        : ByteBuffer.allocate(undecrypted.length + read.remaining())
            .put(undecrypted)
            .put(read)
            .flip();
  }

  private void resumeOnOwnThread() {
    try {
      channel.eventLoop().execute(this::resume);
    } catch (RejectedExecutionException threadHasEnded) {
      requireNonNull(tls).release();
    }
  }

  private void resume() {
    TlsSession session = requireNonNull(tls);
    session.tasksEnded();
    try {
      if (open) {
        channel.config().setAutoRead(true);
        session.resume();
        take(readOffset);
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      end(e);
    }
    if (!channel.isOpen() && !session.awaitsTasks()) {
      end(null);
      session.release();
    }
  }

  private void end(@Nullable Throwable cause) {
    boolean wasOpen = open;
    open = false;
    undecrypted = NOTHING;
    try {
      if (wasOpen && tls != null && channel.isActive()) {
        tls.sendLastAlert();
        sendOutput();
      }
      // Unread bytes would turn the close into a reset.
      dropWhatWasRead();
    } catch (IOException | OutOfMemoryError e) {
      // The other side learns of the end anyway.
    } finally {
      buffers.toSocket.clear();
    }
    if (wasOpen) {
      channel.close();
      listener.closed(withReason(cause));
    }
  }

  /** BoringSSL says why it distrusts a certificate only in the cause. */
  private static @Nullable Throwable withReason(@Nullable Throwable failure) {
    return failure instanceof SSLException && failure.getCause() instanceof CertificateException why
        ? new SSLException(why.getMessage(), failure)
        : failure;
  }

  /** One read a round, into the end of the thread's buffer. */
  private final class SharedReads extends DefaultMaxMessagesRecvByteBufAllocator {
    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public ByteBuf allocate(ByteBufAllocator unused) {
          try {
            dropWhatWasRead();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return buffers.readTarget.setIndex(readOffset, readOffset);
        }

        @Override
        public void lastBytesRead(int bytes) {
          super.lastBytesRead(bytes);
          if (bytes < 0) {
            endedBeforeDecrypted = undecrypted.length > 0;
          }
        }

        @Override
        public int guess() {
          return buffers.fromSocket.capacity() - readOffset;
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier more) {
          return false;
        }
      };
    }
  }
}
