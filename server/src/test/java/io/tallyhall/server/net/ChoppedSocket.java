package io.tallyhall.server.net;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;

/**
 * Goes under the JDK's TLS socket, and decides where its bytes are cut. It gathers what is written
 * until the socket must wait for an answer, so that text can arrive in one piece with a handshake.
 */
final class ChoppedSocket extends Socket {
  /** What the kernel takes while nobody reads. */
  private static final int BUFFERED_BYTES = 60_000;

  private final Executor reader;
  private final ByteArrayOutputStream gathered = new ByteArrayOutputStream();
  private final IntUnaryOperator nextCut;
  private final IntConsumer awaitRead;
  private int damagedByte = -1;
  private int sent;

  /**
   * @param reader the thread of the other end
   * @param nextCut where the piece that begins at this offset of the stream ends
   * @param awaitRead returns once the other end has read so many bytes
   */
  ChoppedSocket(Executor reader, IntUnaryOperator nextCut, IntConsumer awaitRead) {
    this.reader = reader;
    this.nextCut = nextCut;
    this.awaitRead = awaitRead;
  }

  int bytesWritten() {
    return sent + gathered.size();
  }

  /** Flips a bit of the stream that has not been sent yet. */
  void damage(int offset) {
    damagedByte = offset;
  }

  void sendGathered() throws IOException {
    byte[] bytes = gathered.toByteArray();
    gathered.reset();
    int first = sent;
    int end = first + bytes.length;
    if (damagedByte >= first && damagedByte < end) {
      bytes[damagedByte - first] ^= 1;
    }
    while (sent < end) {
      int cut = Math.min(end, nextCut.applyAsInt(sent));
      send(bytes, sent - first, cut - sent);
      sent = cut;
      if (cut < end) {
        awaitRead.accept(cut);
      }
    }
  }

  /** Holds up the reader, which would otherwise take a large piece packet by packet. */
  private void send(byte[] bytes, int offset, int length) throws IOException {
    var held = new CompletableFuture<Boolean>();
    var written = new CompletableFuture<Boolean>();
    int atOnce = Math.min(length, BUFFERED_BYTES);
    if (length > 16 << 10) {
      reader.execute(
          () -> {
            held.complete(true);
            written.join();
          });
      held.join();
    }
    try {
      super.getOutputStream().write(bytes, offset, atOnce);
    } finally {
      written.complete(true);
    }
    super.getOutputStream().write(bytes, offset + atOnce, length - atOnce);
  }

  @Override
  public OutputStream getOutputStream() {
    return gathered;
  }

  @Override
  public InputStream getInputStream() throws IOException {
    InputStream input = super.getInputStream();
    return new InputStream() {
      @Override
      public int read() throws IOException {
        sendGathered();
        return input.read();
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        sendGathered();
        return input.read(bytes, offset, length);
      }
    };
  }

  @Override
  public void shutdownOutput() throws IOException {
    sendGathered();
    super.shutdownOutput();
  }
}
