"""A call that the model never took is not billed (CL32: "Make it once the model has taken the call").

`meterOpenAi` gets the `openai` package's `stream` helper, which it supports, while nothing listens at the model's port.
The reader gets the connection's error, and the bill must be 0. CONTROL=1: a server there answers 503.
"""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from callers_kit import CONTROL, figures, model_limits, node_caller, npm, start_nodes
from harness import SPARE_PORT, verdict


class Model(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        self.send_error(503)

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
const messages = [{{ role: "user", content: "word".repeat(1000) }}];
const reply = await tallyhall.withStreamReservation("acme", {{ input_tokens: 2000, output_tokens: 900 }}, {{}}, async (hold) =>
  meterOpenAi(hold, openai.chat.completions.stream({{ model: "large", messages }}), messages));
let end = "ended";
try {{ for await (const _ of reply); }} catch (error) {{ end = error.constructor.name; }}
await tallyhall.close();
console.log(end);
process.exit();
"""
start_nodes()
if CONTROL:
    threading.Thread(
        target=ThreadingHTTPServer(("127.0.0.1", SPARE_PORT), Model).serve_forever, daemon=True
    ).start()
model_limits("acme")
end = node_caller(SOURCE).line()
billed = figures("acme")["input_tokens"]
verdict(f"the reader got {end}, and {billed} input tokens were billed", billed != 0)
