package io.tallyhall.wire;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteWriter;

/** Gathers one connection's requests, or its answers, into frames. For one thread. */
public final class FrameWriter {
  /** A frame ends once it is this long, which keeps it far below the most allowed. */
  private static final int FULL_FRAME_BYTES = 32 << 10;

  private static final int NO_FRAME = -1;

  private final int version;
  private final ByteWriter scratch = new ByteWriter();
  private ByteWriter out = new ByteWriter();
  private int frameStart = NO_FRAME;

  /** Takes whole frames, lengths included. It must copy them before it returns. */
  public interface Sink {
    void write(byte[] bytes, int offset, int length);
  }

  /** For the newest version. */
  public FrameWriter() {
    this(Hello.VERSION);
  }

  public FrameWriter(int version) {
    this.version = version;
  }

  public void request(long id, long timeoutMs, Request request) {
    scratch.clear();
    RequestCodec.write(request, version, scratch);
    frame().varint(id).varint(timeoutMs).varint(scratch.size());
    out.raw(scratch.array(), 0, scratch.size());
  }

  public void answer(long id, Answer answer) {
    AnswerCodec.write(answer, version, frame().varint(id));
  }

  public boolean isEmpty() {
    return out.size() == 0;
  }

  /** The bytes gathered so far. */
  public int size() {
    return out.size();
  }

  /** Hands over everything gathered, if anything, and starts afresh. */
  public void drainTo(Sink sink) {
    if (isEmpty()) {
      return;
    }
    Frames.end(out, frameStart);
    frameStart = NO_FRAME;
    sink.write(out.array(), 0, out.size());
    if (out.size() > 4 * FULL_FRAME_BYTES) {
      out = new ByteWriter();
    } else {
      out.clear();
    }
  }

  private ByteWriter frame() {
    if (frameStart == NO_FRAME) {
      frameStart = Frames.begin(out);
    } else if (out.size() - frameStart >= FULL_FRAME_BYTES) {
      Frames.end(out, frameStart);
      frameStart = Frames.begin(out);
    }
    return out;
  }
}
