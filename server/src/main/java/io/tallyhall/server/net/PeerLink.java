package io.tallyhall.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.tallyhall.cluster.net.LaneAddress;
import io.tallyhall.platform.Network;
import java.net.ConnectException;
import java.security.cert.CertificateExpiredException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to one peer on one lane. All of it runs on one event loop. A connection whose frames get
 * no receipt is dropped and made again, because after a partition TCP's own back-off could keep it
 * silent for minutes.
 *
 * <p>While the link is used, it invites the peer once a second to send over its connection too. A
 * link that is invited keeps its own connection, whose end alone shows that the peer is gone. It
 * accepts only from the process at that end, since a cloned machine may claim the same address.
 */
final class PeerLink {
  /** Begins a note that names the sender's process. */
  static final String PROCESS_MARK = "#";

  static final String THIS_PROCESS = PROCESS_MARK + UUID.randomUUID();

  private static final Logger log = LoggerFactory.getLogger(PeerLink.class);
  private static final long MAX_UNSENT_BYTES = 2L * Network.MAX_FRAME_BYTES;
  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  static final int CHECK_SECONDS = 1;
  private static final int MAX_CHECKS_WITHOUT_RECEIPT = 4;

  /**
   * A slow link gets this many times its time to connect on top, for TLS and the receipt's trip.
   */
  private static final int ROUND_TRIPS_TO_RECEIPT = 3;

  /** For the TLS handshake and the greeting. */
  static final int MAX_CHECKS_TO_OPEN = 10;

  private static final int MAX_IDLE_CHECKS = 60;
  private static final int MAX_CHECKS_WITHOUT_INVITATION = 2;

  private final EventLoop loop;
  private final String address;
  private final String invitation;
  private final @Nullable SslContext tls;
  private final Consumer<Channel> prepare;
  private final Consumer<byte[]> frames;
  private final Consumer<Network.Loss> lost;
  private final Queue<byte[]> outbox = new ArrayDeque<>();
  private final BoundedCounter unsentBytes = new BoundedCounter(MAX_UNSENT_BYTES);
  private @Nullable Connection connection;
  private long dialledNanos = System.nanoTime() - REDIAL_NANOS;
  private boolean dialled;
  private boolean warned;

  /** {@code invitation} is this node's address, or empty to invite nobody. */
  PeerLink(
      EventLoop loop,
      String address,
      String invitation,
      @Nullable SslContext tls,
      Consumer<Channel> prepare,
      Consumer<byte[]> frames,
      Consumer<Network.Loss> lost) {
    this.invitation = invitation;
    this.frames = frames;
    this.loop = loop;
    this.address = address;
    this.tls = tls;
    this.prepare = prepare;
    this.lost = lost;
  }

  /** From any thread. */
  void send(byte[] frame) {
    if (!unsentBytes.tryTake(frame.length)) {
      return;
    }
    if (loop.inEventLoop()) {
      enqueue(frame);
    } else {
      loop.execute(() -> enqueue(frame));
    }
  }

  long unsentBytes() {
    return unsentBytes.taken();
  }

  void invitedTo(PeerConnection peers, String byProcess) {
    if (connection != null && byProcess.equals(connection.process)) {
      connection.shared = peers;
      connection.checksWithoutInvitation = 0;
    }
  }

  void writeOutbox() {
    if (connection != null && connection.opened) {
      connection.writeOutbox();
    }
  }

  private void enqueue(byte[] frame) {
    if (!dialled && System.nanoTime() - dialledNanos >= REDIAL_NANOS) {
      dial();
    }
    if (dialled) {
      outbox.add(frame);
      writeOutbox();
    } else {
      unsentBytes.giveBack(frame.length);
    }
  }

  private void dial() {
    dialled = true;
    long began = System.nanoTime();
    dialledNanos = began;
    LaneAddress target = LaneAddress.parse(address);
    Sockets.dial(
        loop,
        Address.parse(target.node()),
        null,
        channel -> {
          prepare.accept(channel);
          connection = new Connection(channel);
          if (target.lane() > 0) {
            channel.pipeline().addFirst(PeerDoor.naming(target.lane()));
          }
        },
        cause -> {
          if (dialled && dialledNanos == began) {
            end();
            if (cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException)) {
              lost.accept(new Network.Loss(address, false));
            }
          }
        });
  }

  private static boolean isExpiry(@Nullable Throwable cause) {
    return cause != null
        && (cause instanceof CertificateExpiredException || isExpiry(cause.getCause()));
  }

  private void end() {
    Connection ended = connection;
    connection = null;
    dialled = false;
    if (ended != null) {
      ended.close();
    }
    for (byte[] frame = outbox.poll(); frame != null; frame = outbox.poll()) {
      unsentBytes.giveBack(frame.length);
    }
  }

  private final class Connection extends PeerConnection {
    private @Nullable PeerConnection shared;
    private @Nullable String process;
    private boolean opened;
    private boolean awaitsReceipt;
    private int checksWithoutInvitation;
    private int checksWithoutReceipt;
    private int idleChecks;
    private long maxChecksWithoutReceipt;

    Connection(Channel channel) {
      super(channel, tls, frames);
      Sockets.whileOpen(channel, CHECK_SECONDS, this::check);
    }

    @Override
    public void opened() {
      opened = true;
      long margin = ROUND_TRIPS_TO_RECEIPT * (System.nanoTime() - dialledNanos);
      maxChecksWithoutReceipt =
          MAX_CHECKS_WITHOUT_RECEIPT + TimeUnit.NANOSECONDS.toSeconds(margin) / CHECK_SECONDS;
      sendGreeting();
      writeOutbox();
    }

    void writeOutbox() {
      byte[] frame;
      for (PeerConnection way = way();
          way.channel.isWritable() && (frame = outbox.poll()) != null;
          way = way()) {
        unsentBytes.giveBack(frame.length);
        awaitsReceipt |= way == this;
        idleChecks = 0;
        way.send(frame);
      }
    }

    @Override
    public void writabilityChanged() {
      PeerLink.this.writeOutbox();
    }

    @Override
    void heard() {
      awaitsReceipt = false;
      checksWithoutReceipt = 0;
      warned = false;
    }

    @Override
    void noted(String receipt) {
      process = receipt;
    }

    @Override
    public void closed(@Nullable Throwable cause) {
      if (connection != this) {
        return;
      }
      if (cause instanceof OutOfMemoryError) {
        log.warn("Closing the link to {}: {}", address, cause.getMessage());
      } else if (!warned && cause instanceof SSLException) {
        warned = true;
        String advice =
            isExpiry(cause)
                ? "its certificate has expired, so restart it with a renewed one"
                : "both nodes need credentials of one cluster";
        log.warn("TLS with {} failed; {}: {}", address, advice, cause.getMessage());
      }
      end();
      if (!(cause instanceof OutOfMemoryError)) {
        lost.accept(new Network.Loss(address, isExpiry(cause)));
      }
    }

    private PeerConnection way() {
      return shared != null && shared.isOpen() ? shared : this;
    }

    private void check() {
      if (connection != this || !channel.isActive()) {
        return;
      }
      if (++idleChecks > (opened ? MAX_IDLE_CHECKS : MAX_CHECKS_TO_OPEN)
          || (awaitsReceipt && ++checksWithoutReceipt > maxChecksWithoutReceipt)) {
        end();
        return;
      }
      if (idleChecks == 1 && isGreeted() && !invitation.isEmpty()) {
        awaitsReceipt = true;
        sendNote(THIS_PROCESS);
        sendNote(invitation);
      }
      if (shared != null && ++checksWithoutInvitation > MAX_CHECKS_WITHOUT_INVITATION) {
        shared = null;
        writeOutbox();
      }
    }
  }
}
