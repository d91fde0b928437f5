package io.tallyhall.transport.socket;

import static javax.net.ssl.SSLEngineResult.HandshakeStatus.FINISHED;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_TASK;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.Status.CLOSED;

import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/** Drives one socket's TLS engine over its thread's buffers. */
final class TlsSession {
  private final SSLEngine engine;
  private final DirectSocket socket;
  private final ThreadBuffers buffers;
  private boolean established;
  private boolean awaitsTasks;
  private boolean released;
  private int absorbedBytes;

  TlsSession(SSLEngine engine, DirectSocket socket, ThreadBuffers buffers) {
    this.engine = engine;
    this.socket = socket;
    this.buffers = buffers;
  }

  void begin() throws IOException {
    engine.beginHandshake();
    proceed(engine.getHandshakeStatus());
  }

  /** Leaves in {@code records} what cannot be used yet. */
  void decrypt(ByteBuffer records) throws IOException {
    while (records.hasRemaining() && socket.opensRecord()) {
      if (!unwrap(records)) {
        return;
      }
    }
  }

  /** Taken since the engine last gave text, so it may be keeping them as part of a message. */
  int absorbedBytes() {
    return absorbedBytes;
  }

  /** While this holds, another thread is using the engine. */
  boolean awaitsTasks() {
    return awaitsTasks;
  }

  void tasksEnded() {
    awaitsTasks = false;
  }

  /** Goes on with the handshake once its tasks have run. */
  void resume() throws IOException {
    // Unlike asking for the status, this reports a failed task and the handshake's end.
    proceed(wrapOwnMessage());
  }

  void encrypt(byte[] bytes, int offset, int length) throws IOException {
    for (int end = offset + length; offset < end; ) {
      int size = Math.min(end - offset, ThreadBuffers.RECORD_TEXT_BYTES);
      SSLEngineResult result = wrap(bytes, offset, size);
      if (result.bytesProduced() == 0) {
        throw new SSLException("the other side has ended or begun to renegotiate TLS");
      }
      offset += result.bytesConsumed();
    }
  }

  /** Tells the other side why the session ends. */
  void sendLastAlert() throws IOException {
    if (!awaitsTasks) {
      engine.closeOutbound();
      wrapOwnMessage();
    }
  }

  void release() {
    if (!released) {
      released = true;
      ReferenceCountUtil.release(engine);
    }
  }

  /** False if it needs more bytes. */
  private boolean unwrap(ByteBuffer records) throws IOException {
    SSLEngineResult result = engine.unwrap(records, buffers.decrypted.clear());
    absorbedBytes = result.bytesProduced() > 0 ? 0 : absorbedBytes + result.bytesConsumed();
    proceed(result.getHandshakeStatus());
    if (result.bytesProduced() > 0) {
      socket.deliver(buffers.decrypted.flip());
    }
    if (result.getStatus() == CLOSED) {
      socket.otherSideEndedTls();
    }
    return switch (result.getStatus()) {
      case OK -> true;
      case BUFFER_UNDERFLOW, CLOSED -> false;
      case BUFFER_OVERFLOW -> throw new SSLException("a TLS record is too long");
    };
  }

  private SSLEngineResult wrap(byte[] bytes, int offset, int length) throws IOException {
    // First, since making room may close another socket, which uses these buffers too.
    ByteBuffer output = socket.outputWithRoom(ThreadBuffers.RECORD_ROOM);
    return engine.wrap(buffers.toEncrypt.clear().put(bytes, offset, length).flip(), output);
  }

  /** BoringSSL first gives its alert about a bad record, and fails only when it is asked again. */
  private SSLEngineResult.HandshakeStatus wrapOwnMessage() throws IOException {
    SSLEngineResult result = wrap(new byte[0], 0, 0);
    SSLEngineResult.HandshakeStatus status = result.getHandshakeStatus();
    boolean mayHideFailure = result.bytesProduced() > 0 && result.getStatus() != CLOSED;
    return mayHideFailure && status != FINISHED && status != NEED_TASK ? NEED_WRAP : status;
  }

  private void proceed(SSLEngineResult.HandshakeStatus status) throws IOException {
    while (status == NEED_WRAP && !engine.isOutboundDone()) {
      status = wrapOwnMessage();
    }
    socket.sendOutput();
    if (status == NEED_TASK && established) {
      throw new SSLException("TLS cannot be renegotiated");
    } else if (status == NEED_TASK) {
      awaitsTasks = true;
      socket.pauseFor(HandshakeThreads.of(engine), this::runTasks);
    } else if (status == FINISHED && !established) {
      established = true;
      absorbedBytes = 0;
      socket.opened();
    }
  }

  private void runTasks() {
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
  }
}
