package io.tallyhall.server.net;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;

/**
 * Goes under the JDK's TLS socket, and decides where its bytes are cut. It gathers what is written
 * until the socket must wait for an answer, so that text can arrive in one piece with a handshake.
 */
final class ChoppedSocket extends Socket {
  private final ByteArrayOutputStream gathered = new ByteArrayOutputStream();
  private final IntUnaryOperator nextCut;
  private final IntConsumer awaitRead;
  private int damagedByte = -1;
  private int sent;

  /**
   * @param nextCut where the piece that begins at this offset of the stream ends
   * @param awaitRead returns once the other end has read so many bytes
   */
  ChoppedSocket(IntUnaryOperator nextCut, IntConsumer awaitRead) {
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
      super.getOutputStream().write(bytes, sent - first, cut - sent);
      sent = cut;
      if (cut < end) {
        awaitRead.accept(cut);
      }
    }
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
