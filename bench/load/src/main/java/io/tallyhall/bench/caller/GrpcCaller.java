package io.tallyhall.bench.caller;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.UInt64Value;
import io.envoyproxy.envoy.extensions.common.ratelimit.v3.RateLimitDescriptor;
import io.envoyproxy.envoy.service.ratelimit.v3.RateLimitRequest;
import io.envoyproxy.envoy.service.ratelimit.v3.RateLimitResponse;
import io.envoyproxy.envoy.service.ratelimit.v3.RateLimitServiceGrpc;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.routing.AttemptListener;
import io.tallyhall.transport.socket.BestTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Charges as Envoy does, on one connection to one node. All its other calls go over HTTP. */
public final class GrpcCaller implements Caller {
  private static final Metadata.Key<String> AUTHORIZATION = header("authorization");
  private static final Metadata.Key<String> STATUS = header("tallyhall-status");

  /** {@code host:port} of gRPC ports, and their authority if they have TLS. */
  public record Nodes(List<String> addresses, @Nullable Path ca) {}

  private final EventLoop loop;
  private final Nodes nodes;
  private final String token;
  private final HttpCaller http;
  private final HttpJson json = new HttpJson();
  private int node;
  private ManagedChannel channel;

  /** {@code number} says which of the callers this is, to spread them over the nodes. */
  public GrpcCaller(EventLoop loop, Nodes nodes, String token, int number, HttpCaller http) {
    this.loop = loop;
    this.nodes = nodes;
    this.token = token;
    this.http = http;
    node = number;
    channel = connect();
  }

  @Override
  public void attempt(
      Request request, Position position, long timeoutMs, AttemptListener listener) {
    Request.Decide charge = GateRequests.asProxied(request);
    if (charge == null) {
      http.attempt(request, position, timeoutMs, listener);
      return;
    }
    Metadata headers = new Metadata();
    if (!token.isEmpty()) {
      headers.put(AUTHORIZATION, "Bearer " + token);
    }
    var call =
        channel.newCall(
            RateLimitServiceGrpc.getShouldRateLimitMethod(),
            CallOptions.DEFAULT.withDeadlineAfter(HttpCaller.SILENCE_NANOS, TimeUnit.NANOSECONDS));
    call.start(new Attempt(channel, listener), headers);
    call.request(1);
    call.sendMessage(describe(charge));
    call.halfClose();
  }

  @Override
  public void close() {
    channel.shutdownNow();
    http.close();
  }

  private ManagedChannel connect() {
    try {
      ChannelCredentials credentials =
          nodes.ca == null
              ? InsecureChannelCredentials.create()
              : TlsChannelCredentials.newBuilder().trustManager(nodes.ca.toFile()).build();
      return NettyChannelBuilder.forTarget(
              nodes.addresses.get(node % nodes.addresses.size()), credentials)
          .eventLoopGroup(loop)
          .channelType(BestTransport.CHANNEL_TYPE)
          .executor(loop)
          .proxyDetector(_ -> null)
          .disableRetry()
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static RateLimitRequest describe(Request.Decide charge) {
    var names =
        RateLimitDescriptor.newBuilder().addEntries(entry("key", GateRequests.idOf(charge)));
    GateRequests.names(charge, (name, value) -> names.addEntries(entry(name, value)));
    var request = RateLimitRequest.newBuilder().setDomain("tallyhall").addDescriptors(names);
    for (int i = 0; i < charge.amounts().size(); i++) {
      request.addDescriptors(
          RateLimitDescriptor.newBuilder()
              .addEntries(entry("meter", charge.amounts().meter(i)))
              .setHitsAddend(UInt64Value.of(charge.amounts().value(i))));
    }
    return request.build();
  }

  private static RateLimitDescriptor.Entry entry(String key, String value) {
    return RateLimitDescriptor.Entry.newBuilder().setKey(key).setValue(value).build();
  }

  private static Metadata.Key<String> header(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  private final class Attempt extends ClientCall.Listener<RateLimitResponse> {
    private final ManagedChannel sentOn;
    private final AttemptListener listener;
    private @Nullable Answer answer;

    Attempt(ManagedChannel sentOn, AttemptListener listener) {
      this.sentOn = sentOn;
      this.listener = listener;
    }

    @Override
    public void onMessage(RateLimitResponse response) {
      try {
        answer =
            json.answer(json.read(Unpooled.wrappedBuffer(response.getRawBody().toByteArray())));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void onClose(io.grpc.Status code, Metadata trailers) {
      String status = trailers.get(STATUS);
      if (status != null) {
        answer =
            refusal(
                Status.valueOf(status.toUpperCase(Locale.ROOT)),
                requireNonNullElse(code.getDescription(), ""));
      } else if (answer == null && !sentOn.isShutdown()) {
        sentOn.shutdown();
        node++;
        channel = connect();
      }
      listener.answered(requireNonNullElse(answer, Link.LOST));
    }

    private static Answer refusal(Status status, String message) {
      return switch (status) {
        case MOVING, BUSY, UNKNOWN -> new Answer.Retry(status, message, 0, null);
        // Only another call can have voided a plain charge's key.
        case VOIDED -> new Answer.Closed(status, true);
        default -> new Answer.Refused(status, message);
      };
    }
  }
}
