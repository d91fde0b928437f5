"""A span for each call. Only a client that is given a tracer imports this, and OpenTelemetry."""

from opentelemetry import context
from opentelemetry.trace import SpanKind, StatusCode, Tracer

from tallyhall._answers import Answer
from tallyhall._call import Call
from tallyhall._resending import Steps


class Tracing:
    def __init__(self, tracer: Tracer, parent: context.Context | None = None) -> None:
        self._tracer, self._parent = tracer, parent

    def here(self) -> "Tracing":
        """For a scope, whose later calls leave from another thread."""
        return Tracing(self._tracer, context.get_current())

    def around(self, call: Call, steps: Steps[Answer]) -> Steps[Answer]:
        named = {"tallyhall.workspace": call.workspace, "tallyhall.key": call.key}
        attributes = {name: it for name, it in named.items() if isinstance(it, str)}
        name = f"tallyhall {call.op if call.is_decision else 'request'}"
        span = self._tracer.start_span(name, self._parent, SpanKind.CLIENT, attributes)
        try:
            answer = yield from steps
            span.set_attribute("tallyhall.status", answer.status)
            if not answer and answer.status != "denied":
                span.set_status(StatusCode.ERROR)
            return answer
        except BaseException:
            span.set_status(StatusCode.ERROR)
            raise
        finally:
            span.end()
