package io.tallyhall.client;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.wire.ClusterName;
import io.tallyhall.wire.FrameWriter;
import io.tallyhall.wire.Frames;
import io.tallyhall.wire.Hello;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A binary port that answers as a test says. A null answer drops the connection. */
final class ScriptedNode implements Closeable {
  final Queue<Request> received = new ConcurrentLinkedQueue<>();
  final AtomicInteger frames = new AtomicInteger();
  volatile int version = Hello.VERSION;
  volatile String token = "";

  /** The next connection that is dropped stays open and silent, as if a NAT had lost it. */
  final AtomicBoolean forgetsConnection = new AtomicBoolean();

  private final Queue<Socket> forgotten = new ConcurrentLinkedQueue<>();
  volatile ClusterName cluster = new ClusterName(1, 0);

  /** The leader that its routes name; itself if null. */
  volatile @Nullable ScriptedNode leader;

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Function<Request, @Nullable Answer> script;

  ScriptedNode(Function<Request, @Nullable Answer> script) throws IOException {
    this.script = script;
    new Thread(this::listen).start();
  }

  ClientSettings settings() {
    return ClientSettings.of(List.of("127.0.0.1:" + listener.getLocalPort()));
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : forgotten) {
      socket.close();
    }
  }

  private void listen() {
    while (!listener.isClosed()) {
      try {
        serve(listener.accept());
      } catch (IOException endOfConnection) {
        // The client may connect again.
      }
    }
  }

  private void serve(Socket socket) throws IOException {
    try {
      socket.setTcpNoDelay(true);
      serve(new DataInputStream(socket.getInputStream()), socket.getOutputStream());
    } finally {
      if (forgetsConnection.getAndSet(false)) {
        forgotten.add(socket);
      } else {
        socket.close();
      }
    }
  }

  private void serve(DataInputStream in, OutputStream out) throws IOException {
    byte[] hello = in.readNBytes(in.readInt());
    token = Hello.read(hello, 0, hello.length).token();
    out.write(new Hello(version, "", cluster, null).toFrame());
    while (true) {
      byte[] body = in.readNBytes(in.readInt());
      frames.incrementAndGet();
      FrameWriter answers = new FrameWriter();
      for (Map.Entry<Long, Request> request : requests(body).entrySet()) {
        Answer answer = answer(request.getValue());
        if (answer == null) {
          return;
        }
        answers.answer(request.getKey(), answer);
      }
      ByteWriter bytes = new ByteWriter();
      answers.drainTo(bytes::raw);
      out.write(bytes.toArray());
    }
  }

  private @Nullable Answer answer(Request request) {
    if (request instanceof Request.FindRoutes) {
      String self = settings().seeds().get(0);
      String leads = Objects.requireNonNullElse(leader, this).settings().seeds().get(0);
      return new Answer.Routes(
          List.of(
              new Route(1, Bounds.ALL, 1, 1, leads, Stream.of(self, leads).distinct().toList())));
    } else if (request instanceof Request.Decide decide && decide.asksTime()) {
      return new Answer.Time(0);
    }
    received.add(request);
    return script.apply(request);
  }

  /** Newest first, since answers may come in any order. */
  private static Map<Long, Request> requests(byte[] body) {
    Map<Long, Request> requests = new TreeMap<>(Comparator.reverseOrder());
    Frames.readRequests(
        body,
        0,
        body.length,
        new Frames.RequestHandler() {
          @Override
          public void request(long id, long timeoutMs, Request request) {
            requests.put(id, request);
          }

          @Override
          public void invalid(long id, Answer answer) {
            throw new AssertionError(answer);
          }
        });
    return requests;
  }
}
