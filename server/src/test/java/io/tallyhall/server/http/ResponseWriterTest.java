package io.tallyhall.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Netty's decoder must read what was written. */
class ResponseWriterTest {
  private final EmbeddedChannel caller =
      new EmbeddedChannel(new HttpResponseDecoder(), new HttpObjectAggregator(1 << 20));
  private int writes;
  private final ResponseWriter writer =
      new ResponseWriter(
          (bytes, offset, length) -> {
            writes++;
            caller.writeInbound(Unpooled.copiedBuffer(bytes, offset, length));
          });

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 24_576, 24_577, 200_000})
  void bodiesOfAnySizeArriveWholeOrInParts(int letters) {
    String text = "é".repeat(letters);
    FullHttpResponse first = response(text);
    first.headers().remove(HttpHeaderNames.CONTENT_LENGTH);
    HttpUtil.setTransferEncodingChunked(first, true);

    writer.write(first, false);
    writer.write(response(""), false);
    writer.write(response(text), true);
    writer.write(response(text), true);

    assertThat(nextBody()).isEqualTo(text + text);
    assertThat(nextBody()).isEqualTo(text);
    assertThat(first.refCnt()).isZero();
  }

  @Test
  void aSmallResponseTakesOneWrite() {
    writer.write(response("{}"), true);

    assertThat(writes).isOne();
    assertThat(nextBody()).isEqualTo("{}");
  }

  private static FullHttpResponse response(String body) {
    return Responses.content(429, "text/plain", Unpooled.copiedBuffer(body, UTF_8));
  }

  private String nextBody() {
    FullHttpResponse heard = caller.readInbound();
    assertThat(heard.decoderResult().isSuccess()).isTrue();
    assertThat(heard.status().code()).isEqualTo(429);
    assertThat(heard.headers().get(HttpHeaderNames.CONTENT_TYPE)).isEqualTo("text/plain");
    String body = heard.content().toString(UTF_8);
    heard.release();
    return body;
  }
}
