package io.tallyhall.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The end of a peer connection that accepted it. Within a second of hearing anything it sends a
 * receipt: first its greeting, and later an empty note.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
final class PeerReceiver extends PeerConnection {
  private static final Logger log = LoggerFactory.getLogger(PeerReceiver.class);

  /** Longer than the sender's own idle time, so that only a dead sender is timed out. */
  private static final int MAX_SILENT_CHECKS = 120;

  private final Function<String, @Nullable PeerLink> linkToInvite;
  private @Nullable PeerLink invited;
  private boolean hasGreeted;
  private boolean receiptDue;
  private int silentChecks;

  /** {@code linkToInvite} gives the link that should send here, by the address of the other end. */
  PeerReceiver(Consumer<byte[]> frames, Function<String, @Nullable PeerLink> linkToInvite) {
    super(frames);
    this.linkToInvite = linkToInvite;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    super.handlerAdded(context);
    Sockets.whileOpen(channel(), PeerLink.CHECK_SECONDS, this::check);
  }

  @Override
  void heard(ByteBuf in) {
    receiptDue = true;
    silentChecks = 0;
  }

  @Override
  void noted(String address) {
    invited = hasGreeted ? linkToInvite.apply(address) : null;
    if (invited != null) {
      invited.invitedTo(this);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (invited != null && channel().isWritable()) {
      invited.resume();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    log.debug("Closing the peer connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }

  private void check() {
    if (++silentChecks > MAX_SILENT_CHECKS) {
      channel().close();
    } else if (receiptDue && isGreeted()) {
      receiptDue = false;
      sendReceipt();
    }
  }

  private void sendReceipt() {
    if (hasGreeted) {
      sendNote("");
    } else {
      hasGreeted = true;
      writeGreeting();
      channel().flush();
    }
  }
}
