package io.tallyhall.server.net;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The end of a peer connection that accepted it. Within a second of hearing anything it sends a
 * receipt: a note that names this process, the first time after its greeting.
 */
final class PeerReceiver extends PeerConnection {
  private static final Logger log = LoggerFactory.getLogger(PeerReceiver.class);

  /** Longer than the sender's own idle time, so that only a dead sender is timed out. */
  private static final int MAX_SILENT_CHECKS = 120;

  private final Function<String, @Nullable PeerLink> linkToInvite;
  private final CallerMemory.Share asStranger;
  private @Nullable PeerLink invited;
  private String process = "";
  private boolean isTrusted;
  private boolean hasGreeted;
  private boolean receiptDue;
  private int silentChecks;

  /** {@code linkToInvite} gives the link that should send here, by the address of the other end. */
  PeerReceiver(
      Channel channel,
      @Nullable SslContext tls,
      CallerMemory.Share asStranger,
      Consumer<byte[]> frames,
      Function<String, @Nullable PeerLink> linkToInvite) {
    super(channel, tls, frames);
    this.asStranger = asStranger;
    this.linkToInvite = linkToInvite;
    Sockets.whileOpen(channel, PeerLink.CHECK_SECONDS, this::check);
  }

  @Override
  public void undecrypted(int bytes) {
    if (!isTrusted) {
      asStranger.setUndecrypted(bytes);
    }
  }

  @Override
  public void opened() {
    isTrusted = true;
    if (channel.isOpen()) {
      asStranger.leave();
    }
  }

  @Override
  void heard() {
    receiptDue = true;
    silentChecks = 0;
  }

  @Override
  void noted(String note) {
    if (note.startsWith(PeerLink.PROCESS_MARK)) {
      process = note;
      return;
    }
    invited = hasGreeted ? linkToInvite.apply(note) : null;
    if (invited != null) {
      invited.invitedTo(this, process);
    }
  }

  @Override
  public void writabilityChanged() {
    if (invited != null) {
      invited.writeOutbox();
    }
  }

  @Override
  public void closed(@Nullable Throwable cause) {
    log.debug("The peer connection from {} has ended", channel.remoteAddress(), cause);
  }

  private void check() {
    if (++silentChecks > (isGreeted() ? MAX_SILENT_CHECKS : PeerLink.MAX_CHECKS_TO_OPEN)) {
      close();
    } else if (receiptDue && isGreeted()) {
      receiptDue = false;
      sendReceipt();
    }
  }

  private void sendReceipt() {
    if (!hasGreeted) {
      hasGreeted = true;
      sendGreeting();
    }
    sendNote(PeerLink.THIS_PROCESS);
  }
}
