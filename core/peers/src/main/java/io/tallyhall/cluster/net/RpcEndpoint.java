package io.tallyhall.cluster.net;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Peers;
import io.tallyhall.platform.Timers;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Questions and replies between nodes. A call is sent once, and ends exactly once: with the reply,
 * or with null if the other node could not answer or took too long. Timeouts are given as for a
 * near node, and stretch with its round trip.
 */
public final class RpcEndpoint {
  /** {@code hops} counts the nodes that have passed the question on. */
  public record Caller(long id, int hops) {}

  /** Replies at most once, now or later. */
  public interface Handler<Q, R> {
    void handle(Caller caller, Q question, Consumer<@Nullable R> reply);
  }

  private enum Standing {
    MEMBER,
    GUEST,
    /** It may only reply. */
    FOREIGN
  }

  private static final RpcMethod<RpcMethod.Nothing, RpcMethod.Nothing> PING =
      new RpcMethod<>("ping", RpcMethod.Nothing.class, RpcMethod.Nothing.class);
  private static final byte[] NO_REPLY = {};
  private static final String REPLY = "";

  private final PeerTransport transport;
  private final AddressBook book;
  private final Timers timers;
  private final Map<String, Handler<byte[], byte[]>> handlers = new HashMap<>();
  private final Set<String> openToGuests = new HashSet<>();
  private final Map<Long, Consumer<byte[]>> waiting = new HashMap<>();
  private final Set<Long> probed = new HashSet<>();
  private final Map<Class<?>, RecordCodec<?>> repetitive = new HashMap<>();
  private final RoundTrips roundTrips = new RoundTrips();
  private long nextId;

  public RpcEndpoint(Environment environment, PeerTransport transport, AddressBook book) {
    this.transport = transport;
    this.book = book;
    this.timers = environment.timers();
    // Random, so that a reply to an earlier run of this node answers nothing.
    this.nextId = environment.random().nextLong();
    transport.listen(
        Peers.Topic.CLUSTER,
        (from, message) ->
            receive(
                from,
                message,
                Standing.MEMBER,
                reply -> transport.send(from, Peers.Topic.CLUSTER, reply)));
    transport.listenToGuests(
        (sender, message, ofAnotherCluster) ->
            receive(
                sender.id(),
                message,
                ofAnotherCluster ? Standing.FOREIGN : Standing.GUEST,
                reply -> transport.sendAsGuest(sender.peer(), reply, false)));
    serve(PING, Function.identity());
  }

  public <Q, R> void serve(RpcMethod<Q, R> method, Handler<Q, R> handler) {
    RecordJson.prepare(method.question(), method.reply());
    RecordCodec<Q> questions = codec(method, method.question());
    RecordCodec<R> replies = codec(method, method.reply());
    handlers.put(
        method.name(),
        (caller, question, reply) ->
            handler.handle(
                caller,
                questions.read(question),
                answer -> reply.accept(answer == null ? NO_REPLY : replies.write(answer))));
  }

  public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, R> answer) {
    serve(method, (_, question, reply) -> reply.accept(answer.apply(question)));
  }

  /** Also answers {@link #callAddress}, whose caller need not be a member. */
  public <Q, R> void serveGuests(RpcMethod<Q, R> method, Handler<Q, R> handler) {
    openToGuests.add(method.name());
    serve(method, handler);
  }

  public <Q, R> void call(
      long node,
      RpcMethod<Q, R> method,
      Q question,
      long timeoutMillis,
      Consumer<@Nullable R> done) {
    pass(node, 0, method, question, timeoutMillis, done);
  }

  /**
   * Asks them all at once. {@code heard} gets each reply, and {@code done} runs when no call is
   * left.
   */
  public <Q, R> void callAll(
      Collection<Long> nodes,
      RpcMethod<Q, R> method,
      Q question,
      long timeoutMillis,
      BiConsumer<Long, R> heard,
      Runnable done) {
    AsyncSteps.forAll(
        nodes,
        (node, ended) ->
            call(
                node,
                method,
                question,
                timeoutMillis,
                reply -> {
                  if (reply != null) {
                    heard.accept(node, reply);
                  }
                  ended.run();
                }),
        done);
  }

  /** As {@link #call}, for a question that has made some hops. */
  public <Q, R> void pass(
      long node,
      int hops,
      RpcMethod<Q, R> method,
      Q question,
      long timeoutMillis,
      Consumer<@Nullable R> done) {
    ask(node, await(node, method, timeoutMillis, done), hops, method, question);
  }

  /** As {@link #call}, but only a reply is passed on, and so is one that comes seconds late. */
  public <Q, R> void poll(
      long node, RpcMethod<Q, R> method, Q question, long timeoutMillis, Consumer<R> heard) {
    Consumer<@Nullable R> done =
        reply -> {
          if (reply != null) {
            heard.accept(reply);
          }
        };
    ask(node, await(node, method, timeoutMillis, done, true), 0, method, question);
  }

  private <Q> void ask(long node, long id, int hops, RpcMethod<Q, ?> method, Q question) {
    transport.send(
        node,
        Peers.Topic.CLUSTER,
        encode(id, method.name(), hops, codec(method, method.question()).write(question)));
  }

  public <Q, R> void callAddress(
      String address,
      RpcMethod<Q, R> method,
      Q question,
      long timeoutMillis,
      Consumer<@Nullable R> done) {
    long id = await(Peers.NOBODY, method, timeoutMillis, done);
    transport.sendAsGuest(address, encode(id, method.name(), 0, RecordJson.write(question)), false);
  }

  /** As {@link #callAddress}, and a node of another cluster answers too. */
  public <Q, R> void callAnyCluster(
      String address,
      RpcMethod<Q, R> method,
      Q question,
      long timeoutMillis,
      Consumer<@Nullable R> done) {
    long id = await(Peers.NOBODY, method, timeoutMillis, done);
    transport.sendAsGuest(address, encode(id, method.name(), 0, RecordJson.write(question)), true);
  }

  public boolean allReadFormat6() {
    return transport.allReadFormat6();
  }

  public boolean allReadFormat9() {
    return transport.allReadFormat9();
  }

  /** A wait that includes a round trip to that node, given as for a near one. */
  public long stretch(long node, long nearMillis) {
    return node == Peers.NOBODY ? nearMillis : roundTrips.stretch(node, 1, nearMillis);
  }

  /** The same, for that many round trips to the farthest of those other nodes that answers. */
  public long stretch(Collection<Long> nodes, int count, long nearMillis) {
    return nodes.stream()
        .filter(node -> node != book.selfId() && book.isReachable(node))
        .mapToLong(node -> roundTrips.stretch(node, count, nearMillis))
        .max()
        .orElse(nearMillis);
  }

  /** Lets {@link AddressBook#isReachable} catch up with a node that has been quiet that long. */
  public void probe(long node, long quietMillis) {
    if (book.silenceMillis(node) > quietMillis && probed.add(node)) {
      call(node, PING, RpcMethod.NOTHING, quietMillis, _ -> probed.remove(node));
    }
  }

  @SuppressWarnings("unchecked")
  private <T> RecordCodec<T> codec(RpcMethod<?, ?> method, Class<T> type) {
    return method.repetitive()
        ? (RecordCodec<T>) repetitive.computeIfAbsent(type, _ -> new RecordCodec<>(type, true))
        : new RecordCodec<>(type, false);
  }

  private <R> long await(
      long node, RpcMethod<?, R> method, long nearTimeoutMillis, Consumer<@Nullable R> done) {
    return await(node, method, nearTimeoutMillis, done, false);
  }

  private <R> long await(
      long node,
      RpcMethod<?, R> method,
      long nearTimeoutMillis,
      Consumer<@Nullable R> done,
      boolean hearsLate) {
    long id = nextId++;
    long sentMillis = timers.nowMillis();
    Runnable replied =
        () -> {
          waiting.remove(id);
          roundTrips.measured(node, timers.nowMillis() - sentMillis);
        };
    waiting.put(
        id,
        body -> {
          R reply = body.length == 0 ? null : codec(method, method.reply()).read(body);
          replied.run();
          done.accept(reply);
        });
    long timeoutMillis = stretch(node, nearTimeoutMillis);
    timers.after(
        timeoutMillis,
        () -> {
          // A reply that comes too late still tells how long the next call should wait.
          if (waiting.computeIfPresent(id, (_, hear) -> hearsLate ? hear : _ -> replied.run())
              != null) {
            timers.after(RoundTrips.LONGEST_MILLIS, () -> waiting.remove(id));
            if (book.silenceMillis(node) >= timeoutMillis) {
              book.suspect(node);
            }
            done.accept(null);
          }
        });
    return id;
  }

  private void receive(long from, byte[] message, Standing standing, Consumer<byte[]> sendBack) {
    ByteReader in = new ByteReader(message);
    long id = in.fixed64();
    String name = in.string();
    int hops = in.u8();
    byte[] body = in.bytes();
    if (name.equals(REPLY)) {
      waiting.getOrDefault(id, _ -> {}).accept(body);
      return;
    } else if (standing == Standing.FOREIGN) {
      return;
    }
    Consumer<byte[]> reply = answer -> sendBack.accept(encode(id, REPLY, 0, answer));
    Handler<byte[], byte[]> handler = handlers.get(name);
    if (handler == null || (standing == Standing.GUEST && !openToGuests.contains(name))) {
      reply.accept(NO_REPLY);
    } else {
      handler.handle(new Caller(from, hops), body, reply);
    }
  }

  private static byte[] encode(long id, String name, int hops, byte[] body) {
    return new ByteWriter(body.length + 64).fixed64(id).string(name).u8(hops).bytes(body).toArray();
  }
}
