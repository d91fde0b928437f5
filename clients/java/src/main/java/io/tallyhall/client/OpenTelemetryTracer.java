package io.tallyhall.client;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A span for each call, under its caller's. Only this class needs {@code opentelemetry-api}. */
public final class OpenTelemetryTracer implements CallTracer {
  private final Tracer tracer;
  private final Supplier<Context> parent;

  public OpenTelemetryTracer(Tracer tracer) {
    this(tracer, Context::current);
  }

  private OpenTelemetryTracer(Tracer tracer, Supplier<Context> parent) {
    this.tracer = tracer;
    this.parent = parent;
  }

  @Override
  public Consumer<Answer> start(Request request) {
    String name = request instanceof Request.Decide call ? word(call.op()) : "request";
    var builder = tracer.spanBuilder("tallyhall " + name).setSpanKind(SpanKind.CLIENT);
    if (request instanceof Request.OnWorkspace named) {
      builder.setAttribute("tallyhall.workspace", named.workspace());
    }
    if (request instanceof Request.Decide call) {
      builder.setAttribute("tallyhall.workspace", call.workspace());
      if (!call.key().isEmpty()) {
        builder.setAttribute("tallyhall.key", call.key());
      }
    }
    Span span = builder.setParent(parent.get()).startSpan();
    return answer -> {
      span.setAttribute("tallyhall.status", word(answer.status()));
      if (isFailure(answer)) {
        span.setStatus(StatusCode.ERROR);
      }
      span.end();
    };
  }

  @Override
  public CallTracer here() {
    Context callers = Context.current();
    return new OpenTelemetryTracer(tracer, () -> callers);
  }

  private static boolean isFailure(Answer answer) {
    return answer instanceof Answer.Retry
        || answer instanceof Answer.Refused
        || answer.status() == Status.CONFLICT
        || answer.status() == Status.VOIDED
        || answer.status() == Status.EXPIRED;
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
