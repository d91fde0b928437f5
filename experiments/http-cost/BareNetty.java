import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.handler.codec.http.*;

/** The floor: Netty's HTTP codec, which answers every request at once with fixed text. */
void main(String[] arguments) throws Exception {
  byte[] body = "{\"status\":\"allowed\",\"workspace\":\"w1\",\"key\":\"0123456789abcdef\"}\n".getBytes();
  new ServerBootstrap()
      .group(new MultiThreadIoEventLoopGroup(Integer.parseInt(arguments[1]), EpollIoHandler.newFactory()))
      .channel(EpollServerSocketChannel.class)
      .childHandler(new ChannelInitializer<Channel>() {
        protected void initChannel(Channel channel) {
          channel.pipeline().addLast(new HttpRequestDecoder(), new HttpResponseEncoder(), new SimpleChannelInboundHandler<HttpObject>() {
            protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
              if (part instanceof LastHttpContent) {
                var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(body));
                response.headers().add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON).addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
                context.writeAndFlush(response, context.voidPromise());
              }
            }
          });
        }
      })
      .bind("127.0.0.1", Integer.parseInt(arguments[0]))
      .sync();
  IO.println("ready");
}
