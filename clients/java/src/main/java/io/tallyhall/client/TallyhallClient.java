package io.tallyhall.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.routing.Resender;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A connection to a Tallyhall cluster, for any number of threads. It routes, batches and resends by
 * itself, and fails closed: a call that cannot be decided is never {@code allowed}.
 *
 * <p>Futures complete on the client's one thread, so what is chained to them must not block.
 */
public final class TallyhallClient implements AutoCloseable {
  /** How long a charge or reservation in doubt is resent finish-only, after its timeout. */
  private static final long MAX_FINISH_MS = 2_000;

  /** Work done while budget is held. */
  public interface Work<T, E extends Exception> {
    T run(Reservation reservation) throws E;
  }

  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("tallyhall-client", true), NioIoHandler.newFactory());
  private final EventLoop loop = threads.next();
  private final LoopClient client;
  private final long timeoutMs;
  private final int maxCalls;
  private final Semaphore room;
  private volatile boolean closed;

  /** Connects only when the first call is made. */
  public TallyhallClient(ClientSettings settings) {
    this.client = new LoopClient(loop, NioSocketChannel.class, settings);
    this.timeoutMs = settings.timeout().toMillis();
    this.maxCalls = settings.maxCalls();
    this.room = new Semaphore(maxCalls);
  }

  /** A client with default settings, given {@code host:port} of some nodes' binary ports. */
  public static TallyhallClient connect(String... seeds) {
    return new TallyhallClient(ClientSettings.of(List.of(seeds)));
  }

  /** A key that nobody has used. */
  public static String newKey() {
    return UUID.randomUUID().toString();
  }

  /** Charges under a new key. */
  public Decision charge(String workspace, Amounts amounts) {
    return charge(workspace, newKey(), amounts);
  }

  /** Charges at most once for this key, however often it is called. */
  public Decision charge(String workspace, String key, Amounts amounts) {
    return decide(Request.Decide.charge(workspace, key, amounts));
  }

  public CompletableFuture<Decision> chargeAsync(String workspace, Amounts amounts) {
    return decideAsync(Request.Decide.charge(workspace, newKey(), amounts));
  }

  /**
   * Any decision call. A charge or reservation still in doubt at the timeout is resent finish-only,
   * so it ends as its true decision or as {@code voided}, unless the cluster stays out of reach.
   */
  public Decision decide(Request.Decide request) {
    return await(() -> decideAsync(request));
  }

  public CompletableFuture<Decision> decideAsync(Request.Decide request) {
    Request.Decide stamped =
        request.firstSentAtMs() == 0 ? request.firstSentAt(System.currentTimeMillis()) : request;
    Position position = stamped.position();
    return submit(done -> decideOnLoop(stamped, position, done))
        .thenApply(answer -> new Decision(request.key(), answer, null));
  }

  /** {@link #decide}, then a read of the workspace's usage. */
  public Decision decideWithUsage(Request.Decide request) {
    return await(() -> decideWithUsageAsync(request));
  }

  public CompletableFuture<Decision> decideWithUsageAsync(Request.Decide request) {
    return decideAsync(request)
        .thenCompose(
            decision ->
                decision.answer() instanceof Answer.Retry || closed
                    ? CompletableFuture.completedFuture(decision)
                    : sendAsync(new Request.ReadUsage(request.workspace(), null))
                        .thenApply(
                            read ->
                                new Decision(
                                    decision.key(),
                                    decision.answer(),
                                    read instanceof Answer.Usage usage ? usage : null)));
  }

  /** {@link #withReservation(Request.Decide, Work)} under a new key. */
  public <T, E extends Exception> T withReservation(
      String workspace, Amounts amounts, Duration ttl, Work<T, E> work) throws E {
    return withReservation(
        Request.Decide.reserve(workspace, newKey(), amounts, ttl.toMillis()), work);
  }

  /**
   * Reserves, runs the work, and settles as {@link Reservation} describes.
   *
   * @throws RefusedException without running the work, unless the hold is open; or after it, if the
   *     hold could not be committed
   */
  public <T, E extends Exception> T withReservation(Request.Decide reserve, Work<T, E> work)
      throws E {
    Reservation reservation = await(() -> reserveAsync(reserve));
    T result;
    try {
      result = work.run(reservation);
    } catch (Throwable failure) {
      try {
        await(() -> reservation.settle(false));
      } catch (RuntimeException unsettled) {
        if (!unsettled.equals(failure)) {
          failure.addSuppressed(unsettled);
        }
      }
      throw failure;
    }
    await(() -> reservation.settle(true));
    return result;
  }

  /** The same for work that ends later. It is started on the client's thread. */
  public <T> CompletableFuture<T> withReservationAsync(
      Request.Decide reserve, Function<Reservation, CompletionStage<T>> work) {
    return reserveAsync(reserve)
        .thenCompose(
            reservation -> {
              CompletableFuture<T> result =
                  CompletableFuture.completedFuture(reservation).thenCompose(work);
              return result
                  .handle((value, failure) -> failure == null)
                  .thenCompose(
                      succeeded ->
                          succeeded
                              ? reservation.settle(true).thenCompose(settled -> result)
                              : reservation
                                  .settle(false)
                                  .handle((settled, unsettled) -> false)
                                  .thenCompose(ended -> result));
            });
  }

  /** Creates a limit or changes its size; answered by {@link Answer.Limit}. */
  public Answer putLimit(String workspace, String name, LimitSpec spec, long size) {
    long changeId = ThreadLocalRandom.current().nextLong();
    return send(new Request.PutLimit(workspace, name, spec, size, null, changeId));
  }

  /** Any request at all, resent until it is answered or the timeout has passed. */
  public Answer send(Request request) {
    return await(() -> sendAsync(request));
  }

  public CompletableFuture<Answer> sendAsync(Request request) {
    Position position = request.position();
    return submit(done -> client.resender().send(request, position, timeoutMs, done));
  }

  /** Takes no more calls, waits for those under way, and disconnects. */
  @Override
  public synchronized void close() {
    checkMayBlock();
    if (!closed) {
      closed = true;
      room.acquireUninterruptibly(maxCalls);
      loop.execute(client::close);
      threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  /** Waits, and throws what the future failed with. Every call ends by its timeout. */
  <T> T await(Supplier<CompletableFuture<T>> call) {
    checkMayBlock();
    try {
      return call.get().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void checkMayBlock() {
    if (loop.inEventLoop()) {
      throw new IllegalStateException("a callback must not block the client: use an Async method");
    }
  }

  private CompletableFuture<Reservation> reserveAsync(Request.Decide reserve) {
    if (reserve.op() != Op.RESERVE) {
      throw new InvalidRequestException("a reservation must start with a reserve request");
    }
    return decideAsync(reserve).thenApply(decision -> Reservation.start(this, reserve, decision));
  }

  private void decideOnLoop(Request.Decide request, Position position, Consumer<Answer> done) {
    boolean admits = request.op() == Op.CHARGE || request.op() == Op.RESERVE;
    client
        .resender()
        .send(
            request,
            position,
            timeoutMs,
            answer -> {
              if (admits && answer.status() == Status.UNKNOWN) {
                client.resender().finish(request, Math.min(timeoutMs, MAX_FINISH_MS), done);
              } else {
                done.accept(answer);
              }
            });
  }

  /** Hands a call to the loop. The permit bounds the loop's queue as well as the calls. */
  private CompletableFuture<Answer> submit(Consumer<Consumer<Answer>> call) {
    if (closed) {
      throw new IllegalStateException("the client is closed");
    }
    if (!room.tryAcquire()) {
      return CompletableFuture.completedFuture(Resender.tooManyCalls(maxCalls));
    }
    CompletableFuture<Answer> future = new CompletableFuture<>();
    loop.execute(
        () ->
            call.accept(
                answer -> {
                  room.release();
                  future.complete(answer);
                }));
    return future;
  }
}
