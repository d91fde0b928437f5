package io.tallyhall.server.faults;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.tallyhall.platform.Network;
import io.tallyhall.server.net.FrameFilter;
import io.tallyhall.wire.ByteSink;
import io.tallyhall.wire.Hello;
import java.util.function.Consumer;

/**
 * Cuts this node off from servers, clients or both, by wrapping each path that its traffic takes.
 * Traffic is lost silently, as on a dead link.
 */
public final class Partition {
  /** Whom to cut off. */
  public enum From {
    NONE,
    SERVERS,
    CLIENTS,
    ALL
  }

  private volatile From from = From.NONE;

  public void set(From from) {
    this.from = from;
  }

  public boolean cutsServers() {
    From now = from;
    return now == From.SERVERS || now == From.ALL;
  }

  private boolean cutsClients() {
    From now = from;
    return now == From.CLIENTS || now == From.ALL;
  }

  public Network toPeers(Network network) {
    return (address, lane, frame) -> {
      if (!cutsServers()) {
        network.send(address, lane, frame);
      }
    };
  }

  /** For peers' frames, and for news of their connections. */
  public <T> Consumer<T> fromPeers(Consumer<T> receiver) {
    return event -> {
      if (!cutsServers()) {
        receiver.accept(event);
      }
    };
  }

  /**
   * @param forwardingToken what tells a forwarding node from a client
   */
  public FrameFilter binaryFilter(String forwardingToken) {
    return new BinaryFilter(forwardingToken);
  }

  /** Requests under {@code controlPrefix} always pass, so that the partition can be ended. */
  public void filterHttp(Channel channel, String controlPrefix) {
    addBeforeLast(
        channel,
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object part) {
            if (part instanceof HttpRequest head
                && cutsClients()
                && !head.uri().contains(controlPrefix)) {
              // The connection ignores content that has no head, and stops waiting for the head.
              ReferenceCountUtil.release(part);
              context.fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
            } else {
              context.fireChannelRead(part);
            }
          }
        });
  }

  private static void addBeforeLast(Channel channel, ChannelHandler filter) {
    channel.pipeline().addBefore(channel.pipeline().lastContext().name(), null, filter);
  }

  /** Lets the two hellos pass, since the caller's says which side of the partition it is on. */
  private final class BinaryFilter implements FrameFilter {
    private final String forwardingToken;
    private boolean greeted;
    private boolean fromServer;

    BinaryFilter(String forwardingToken) {
      this.forwardingToken = forwardingToken;
    }

    @Override
    public ByteSink inbound(ByteSink connection) {
      return (body, offset, length) -> {
        if (!greeted) {
          connection.write(body, offset, length);
          fromServer = Hello.read(body, offset, length).token().equals(forwardingToken);
          greeted = true;
        } else if (!isCutOff()) {
          connection.write(body, offset, length);
        }
      };
    }

    @Override
    public ByteSink outbound(ByteSink socket) {
      return (frames, offset, length) -> {
        if (!greeted || !isCutOff()) {
          socket.write(frames, offset, length);
        }
      };
    }

    private boolean isCutOff() {
      return fromServer ? cutsServers() : cutsClients();
    }
  }
}
