"""The adapter for the `openai` package bills the model's own usage, or throws (CL32).

`meterOpenAi` gets the package's own tool runner, `chat.completions.runTools({stream: true})`, which fits its
declared type as the `stream` helper does. The runner calls the model three times, and each call gives its usage:
1000+200, 1300+200 and 1600+50. The bill must be 3,900 input and 450 output tokens.
CONTROL=1: the model asks for no tool, so there is one call.
"""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from callers_kit import CONTROL, figures, model_limits, node_caller, npm, start_nodes
from harness import SPARE_PORT, verdict

spent = {"input_tokens": 0, "output_tokens": 0}


class Model(BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["content-length"])))
        step = sum(it["role"] == "tool" for it in body["messages"])
        is_last = CONTROL or step == 2
        usage = {"prompt_tokens": 1000 + 300 * step, "completion_tokens": 50 if is_last else 200}
        spent["input_tokens"] += usage["prompt_tokens"]
        spent["output_tokens"] += usage["completion_tokens"]
        tool = {
            "index": 0,
            "id": f"call{step}",
            "type": "function",
            "function": {"name": "look", "arguments": "{}"},
        }
        delta = {"role": "assistant"} | (
            {"content": "It is sunny."} if is_last else {"tool_calls": [tool]}
        )
        self.send_response(200)
        self.send_header("content-type", "text/event-stream")
        self.end_headers()
        for chunk in (
            {"choices": [{"index": 0, "delta": delta, "finish_reason": None}]},
            {
                "choices": [
                    {"index": 0, "delta": {}, "finish_reason": "stop" if is_last else "tool_calls"}
                ]
            },
            {"choices": [], "usage": usage | {"total_tokens": sum(usage.values())}},
        ):
            head = {
                "id": f"chatcmpl-{step}",
                "object": "chat.completion.chunk",
                "model": "large",
                "created": 1,
            }
            self.wfile.write(f"data: {json.dumps(head | chunk)}\n\n".encode())
            time.sleep(0.3)
        self.wfile.write(b"data: [DONE]\n\n")

    def log_message(self, *_):
        pass


example = Path("examples/openai-api").absolute()
if not (example / "node_modules/openai").exists():
    npm(example, "ci", "--silent")
SOURCE = f"""
import {{ OpenAI }} from "{example}/node_modules/openai/index.mjs";
import {{ Client, meterOpenAi }} from "tallyhall";
const openai = new OpenAI({{ baseURL: "http://127.0.0.1:{SPARE_PORT}", apiKey: "none" }});
const tallyhall = new Client(process.env.URL);
const messages = [{{ role: "user", content: "How is the weather?" }}];
const tools = [{{ type: "function", function: {{ name: "look", description: "", parameters: {{}}, function: () => "sunny" }} }}];
const reply = await tallyhall.withStreamReservation("acme", {{ input_tokens: 9000, output_tokens: 900 }}, {{}}, async (hold) => {{
  const runner = openai.chat.completions.runTools({{ model: "large", messages, tools, stream: true, stream_options: {{ include_usage: true }} }});
  return meterOpenAi(hold, runner, [messages, tools]);
}});
let chunks = 0;
for await (const _ of reply) chunks++;
await tallyhall.close();
console.log(chunks + " chunks");
process.exit();
"""
start_nodes()
threading.Thread(
    target=ThreadingHTTPServer(("127.0.0.1", SPARE_PORT), Model).serve_forever, daemon=True
).start()
model_limits("acme")
caller = node_caller(SOURCE)
print(caller.line(), "; the client logged:", repr(caller.log()))
billed = {meter: figures("acme")[meter] for meter in spent}
verdict(f"the model's usage was {spent}, and the bill is {billed}", billed != spent)
