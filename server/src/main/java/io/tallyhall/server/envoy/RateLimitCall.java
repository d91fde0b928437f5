package io.tallyhall.server.envoy;

import com.google.protobuf.ByteString;
import io.envoyproxy.envoy.config.core.v3.HeaderValue;
import io.envoyproxy.envoy.service.ratelimit.v3.RateLimitRequest;
import io.envoyproxy.envoy.service.ratelimit.v3.RateLimitResponse;
import io.envoyproxy.envoy.service.ratelimit.v3.RateLimitResponse.Code;
import io.envoyproxy.envoy.service.ratelimit.v3.RateLimitResponse.DescriptorStatus;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.tallyhall.api.Answer;
import io.tallyhall.server.gateway.GateCall;
import io.tallyhall.server.http.GateAnswer;
import io.tallyhall.server.http.Gateways;
import io.tallyhall.server.security.Access;
import io.tallyhall.server.security.Tokens;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One {@code ShouldRateLimit}, on its connection's thread. */
final class RateLimitCall extends ServerCall.Listener<RateLimitRequest> {
  static final int MAX_MESSAGE_BYTES = 16 << 10;

  /** At worst, for a message of empty descriptors. */
  private static final int PARSED_BYTES_PER_BYTE = 32;

  private static final long TOKEN_POLL_MS = 50;
  private static final Metadata.Key<String> STATUS =
      Metadata.Key.of(GateAnswer.STATUS_HEADER, Metadata.ASCII_STRING_MARSHALLER);
  private static final Answer NOT_ONE_MESSAGE =
      new Answer.Refused(io.tallyhall.api.Status.INVALID, "a call must have one message");

  private final ServerCall<RateLimitRequest, RateLimitResponse> call;
  private final GrpcConnection connection;
  private final Tokens.@Nullable Shown token;
  private final Gateways gateways;
  private final RefusedRecords records;
  private final Consumer<io.tallyhall.api.Status> counter;
  private final @Nullable Long dueAtNanos;
  private @Nullable GateAnswer allowed;
  private boolean isOnlyTry;
  private boolean hasMessage;
  private long heldBytes;

  /** Until it runs, it counts as memory that its caller holds. */
  private boolean isWaiting = true;

  RateLimitCall(
      ServerCall<RateLimitRequest, RateLimitResponse> call,
      Metadata headers,
      Gateways gateways,
      RefusedRecords records,
      Consumer<io.tallyhall.api.Status> counter) {
    this.call = call;
    this.gateways = gateways;
    this.records = records;
    this.counter = counter;
    Deadline deadline = Context.current().getDeadline();
    dueAtNanos =
        deadline == null ? null : deadline.timeRemaining(TimeUnit.NANOSECONDS) + System.nanoTime();
    connection = GrpcConnection.of(call);
    token = connection.tokenIn(headers);
    hold(MAX_MESSAGE_BYTES);
    connection.awaitMessage(this);
    // A second message would otherwise lie in a buffer that nobody counts.
    call.request(2);
  }

  @Override
  public void onMessage(RateLimitRequest message) {
    if (!hasMessage) {
      hasMessage = true;
      connection.stopAwaiting(this);
      run(message);
      if (isWaiting) {
        hold((long) PARSED_BYTES_PER_BYTE * message.getSerializedSize());
      }
    } else {
      refuse(NOT_ONE_MESSAGE);
    }
  }

  @Override
  public void onHalfClose() {
    if (!hasMessage) {
      refuse(NOT_ONE_MESSAGE);
    }
  }

  @Override
  public void onCancel() {
    stopWaiting();
    takeBackWhatWasAllowed();
  }

  /** It comes with the write of the answer, which a pause may have put off past the deadline. */
  @Override
  public void onComplete() {
    stopWaiting();
    if (dueAtNanos != null && connection.flushedAtNanos() - dueAtNanos > 0) {
      takeBackWhatWasAllowed();
    }
  }

  private void takeBackWhatWasAllowed() {
    if (allowed != null && isOnlyTry) {
      gateways.takeBack(connection.thread(), allowed);
    }
  }

  private GateCall read(RateLimitRequest message) {
    GateCall asked = Descriptors.read(message, records);
    isOnlyTry = asked.isOnlyTry();
    return asked;
  }

  private void run(RateLimitRequest message) {
    Access access = connection.accessOf(token);
    if (isWaiting && access.equals(Tokens.UNCONFIRMED)) {
      var _ =
          connection.thread().schedule(() -> run(message), TOKEN_POLL_MS, TimeUnit.MILLISECONDS);
    } else if (access instanceof Access.None stranger && !access.equals(Tokens.IN_DOUBT)) {
      refuse(stranger.refusal());
    } else if (stopWaiting()) {
      int descriptors = message.getDescriptorsCount();
      gateways.pass(
          connection.thread(),
          () -> read(message),
          token,
          access,
          () -> !call.isCancelled(),
          told -> answer(told, descriptors));
    }
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    connection.memory().take(bytes);
  }

  /** Returns whether it was still waiting. */
  private boolean stopWaiting() {
    if (!isWaiting) {
      return false;
    }
    isWaiting = false;
    connection.stopAwaiting(this);
    connection.memory().giveBack(heldBytes);
    return true;
  }

  private void refuse(Answer refusal) {
    if (stopWaiting()) {
      answer(GateAnswer.refusing(refusal), 0);
    }
  }

  private void answer(GateAnswer told, int descriptors) {
    counter.accept(told.answer().status());
    switch (told.answer().status()) {
      case ALLOWED -> {
        allowed = told;
        respond(Code.OK, told, descriptors);
      }
      case DENIED -> respond(Code.OVER_LIMIT, told, descriptors);
      case INVALID -> fail(Status.INVALID_ARGUMENT, told);
      case UNAUTHORIZED -> fail(Status.UNAUTHENTICATED, told);
      case FORBIDDEN -> fail(Status.PERMISSION_DENIED, told);
      case NO_LIMIT -> fail(Status.NOT_FOUND, told);
      case MOVING, BUSY -> fail(Status.UNAVAILABLE, told);
      case UNKNOWN -> fail(Status.DEADLINE_EXCEEDED, told);
      default -> fail(Status.FAILED_PRECONDITION, told);
    }
  }

  private void respond(Code code, GateAnswer told, int descriptors) {
    var response = RateLimitResponse.newBuilder().setOverallCode(code);
    DescriptorStatus each = DescriptorStatus.newBuilder().setCode(code).build();
    for (int i = 0; i < descriptors; i++) {
      response.addStatuses(each);
    }
    told.forUser((name, value) -> response.addResponseHeadersToAdd(header(name, value)));
    if (code == Code.OK) {
      response.addRequestHeadersToAdd(header(GateAnswer.KEY_HEADER, told.key()));
    } else {
      response.addResponseHeadersToAdd(header("content-type", "application/json"));
    }
    ByteBuf body = told.body();
    response.setRawBody(ByteString.copyFrom(body.nioBuffer()));
    body.release();
    call.sendHeaders(new Metadata());
    call.sendMessage(response.build());
    call.close(Status.OK, new Metadata());
  }

  private void fail(Status code, GateAnswer told) {
    String message =
        switch (told.answer()) {
          case Answer.Refused refused -> refused.message();
          case Answer.Retry retry -> retry.message();
          default -> told.status();
        };
    Metadata trailers = new Metadata();
    trailers.put(STATUS, told.status());
    call.close(code.withDescription(message), trailers);
  }

  private static HeaderValue header(String name, String value) {
    return HeaderValue.newBuilder().setKey(name).setValue(value).build();
  }
}
