package io.tallyhall.server.http;

import static io.netty.buffer.ByteBufUtil.writeAscii;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.FastThreadLocal;
import io.tallyhall.wire.ByteSink;
import java.util.Iterator;
import java.util.Map;

/**
 * Writes one connection's responses, each part with one system call. Netty's encoder works only in
 * a pipeline, whose way to the socket cost more than the kernel's. See journal/http-at-scale.md.
 */
final class ResponseWriter {
  private static final int MOST_BYTES_A_WRITE = 48 << 10;
  private static final String LINE_END = "\r\n";

  private static final FastThreadLocal<ByteBuf> TEXT =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.buffer();
        }
      };

  private final ByteSink socket;
  private boolean hasBegun;
  private boolean isChunked;

  ResponseWriter(ByteSink socket) {
    this.socket = socket;
  }

  /** Releases it. Only a response's first part gives the code and the headers. */
  void write(FullHttpResponse part, boolean isLast) {
    try {
      ByteBuf text = TEXT.get().clear();
      if (!hasBegun) {
        isChunked = !isLast && HttpUtil.isTransferEncodingChunked(part);
        addHead(part, text);
      }
      hasBegun = !isLast;
      if (isChunked) {
        addChunk(part.content(), text);
        writeAscii(text, isLast ? "0\r\n\r\n" : "");
      } else {
        addBody(part.content(), text);
      }
      send(text);
    } finally {
      part.release();
    }
  }

  /** The headers have refused any line break in a name or a value. */
  private static void addHead(HttpResponse response, ByteBuf text) {
    writeAscii(text, "HTTP/1.1 ");
    writeAscii(text, response.status().codeAsText());
    writeAscii(text.writeByte(' '), response.status().reasonPhrase());
    writeAscii(text, LINE_END);
    Iterator<Map.Entry<CharSequence, CharSequence>> headers =
        response.headers().iteratorCharSequence();
    while (headers.hasNext()) {
      Map.Entry<CharSequence, CharSequence> header = headers.next();
      writeAscii(text, header.getKey());
      writeAscii(text, ": ");
      writeAscii(text, header.getValue());
      writeAscii(text, LINE_END);
    }
    writeAscii(text, LINE_END);
  }

  /** An empty one would end the body. */
  private void addChunk(ByteBuf body, ByteBuf text) {
    if (body.isReadable()) {
      writeAscii(text, Integer.toHexString(body.readableBytes()));
      writeAscii(text, LINE_END);
      addBody(body, text);
      writeAscii(text, LINE_END);
    }
  }

  /** Leaves the body's own indexes alone, since responses may share it. */
  private void addBody(ByteBuf body, ByteBuf text) {
    int from = body.readerIndex();
    for (; body.writerIndex() - from > MOST_BYTES_A_WRITE; from += MOST_BYTES_A_WRITE) {
      send(text.writeBytes(body, from, MOST_BYTES_A_WRITE));
    }
    text.writeBytes(body, from, body.writerIndex() - from);
  }

  private void send(ByteBuf text) {
    socket.write(text.array(), text.arrayOffset(), text.writerIndex());
    text.clear();
  }
}
