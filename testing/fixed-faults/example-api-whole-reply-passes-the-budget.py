"""The example API must keep a new organisation to about its free $5.

One request asks for 128 choices of up to 16,000 tokens, which can cost $16.38, and the model gives all
that it is asked for. Right is a refusal, or a bill of $5.50 at most. CONTROL=1 asks for a stream.
It needs Node.js and npm.
"""

import os
import shutil
import subprocess

from harness import PORT, SCRATCH, URL, eventually, program, require, usage, verdict
from operator_kit import found

COMMON = r"""
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { OpenAI } from "openai";
import { Client, PriceList, meterAiSdk, meterOpenAi } from "tallyhall";

const CONTROL = process.env.CONTROL === "1";
const baseURL = `http://127.0.0.1:${process.env.MODEL_PORT}`;
const openai = new OpenAI({ baseURL, apiKey: "none" });
const tallyhall = new Client(process.env.NODE_URL);
const large = { input_tokens: 2_000_000, cached_tokens: 500_000, output_tokens: 8_000_000 };
const prices = new PriceList("money", "v1", { large }).of("large");
const growBy = { output_tokens: 500 };
const scope = (input_tokens, work) =>
  tallyhall.withStreamReservation("acme", { input_tokens, ...growBy }, { prices, growBy }, work);
const says = (delta, finish_reason = null) => ({ choices: [{ index: 0, delta, finish_reason }] });
const tokens = (prompt_tokens, completion_tokens, more) => ({
  usage: { prompt_tokens, completion_tokens, total_tokens: prompt_tokens + completion_tokens, ...more },
});
const chat = (messages, input) =>
  scope(input, async (hold) => {
    const options = { stream: true, stream_options: { include_usage: true } };
    const stream = await openai.chat.completions.create({ model: "large", messages, ...options });
    return meterOpenAi(hold, stream, messages);
  });

function model(reply) {
  createServer(async (request, response) => {
    const body = JSON.parse(await text(request));
    response.writeHead(200, { "content-type": "text/event-stream" });
    const event = (fields) => response.write(`data: ${JSON.stringify(fields)}\n\n`);
    const head = { id: "c", object: "chat.completion.chunk", created: 1, model: "large" };
    await reply({ send: (...parts) => event(Object.assign({ ...head }, ...parts)), event, body });
    response.end("data: [DONE]\n\n");
  }).listen(process.env.MODEL_PORT, "127.0.0.1");
}
"""


def run(folder, *command, **environment):
    environment = {**os.environ, **environment}
    done = subprocess.run(
        command, cwd=folder, env=environment, capture_output=True, text=True, timeout=100
    )
    require(done.returncode == 0, f"{command} failed: {done.stdout[-800:]} {done.stderr[-1500:]}")
    return done.stdout.strip()


def run_caller(source):
    """With the checkout's TypeScript client, and the SDKs that its tests pin."""
    npm, client, app = program("npm", "Node.js"), SCRATCH / "client", SCRATCH / "app"
    built = shutil.ignore_patterns("node_modules", "dist")
    shutil.copytree("clients/typescript", client, ignore=built)
    shutil.copytree("clients/conformance/drivers", app, ignore=built)
    for folder in (client, app):
        run(folder, npm, "ci", "--prefer-offline", "--no-audit", "--no-fund")
    run(client, npm, "run", "build")
    (app / "node_modules/tallyhall").symlink_to(client)
    (app / "main.js").write_text(COMMON + source + "\nprocess.exit(0);")
    return run(
        app, "node", "main.js", CHECKOUT=os.getcwd(), NODE_URL=URL, MODEL_PORT=str(PORT + 20)
    )


def bill():
    """Input, cached and output tokens, and money, once nothing is held."""
    require(eventually(lambda: not usage("acme", "money")["held"], 20), "the hold did not end")
    rows = [usage("acme", n) for n in ("input_tokens", "cached_tokens", "output_tokens", "money")]
    return tuple(row["used"] + row["overage"] for row in rows)


found([0])
outcome = run_caller(r"""
import { copyFileSync } from "node:fs";

const PORT = String(Number(process.env.MODEL_PORT) + 1);
const SECRET = "seller";
Object.assign(process.env, { PORT, SECRET, TALLYHALL_URL: process.env.NODE_URL, OPENAI_BASE_URL: baseURL, OPENAI_API_KEY: "none" });
delete process.env.TALLYHALL_TOKEN;
copyFileSync(`${process.env.CHECKOUT}/examples/openai-api/api.js`, "api.js");
await import("./api.js");
await sleep(500);
const made = await fetch(`http://127.0.0.1:${PORT}/admin/keys`, {
  method: "POST",
  headers: { authorization: `Bearer ${SECRET}` },
  body: JSON.stringify({ org: "acme", team: "search", name: "prod" }),
});
const api = new OpenAI({ baseURL: `http://127.0.0.1:${PORT}/v1`, apiKey: (await made.json()).key, maxRetries: 0 });

createServer(async (request, response) => {
  const { n = 1, max_tokens, max_completion_tokens, stream } = JSON.parse(await text(request));
  const each = Math.min(max_tokens ?? 16_000, max_completion_tokens ?? 16_000);
  const indexes = [...Array(n).keys()];
  if (!stream) {
    const message = { role: "assistant", content: "word".repeat(each) };
    const choices = indexes.map((index) => ({ index, message, finish_reason: "length" }));
    response.writeHead(200, { "content-type": "application/json" });
    return response.end(JSON.stringify({ id: "c", choices, ...tokens(10, n * each) }));
  }
  response.writeHead(200, { "content-type": "text/event-stream" });
  for (let sent = 0; sent < each; sent += 1_000) {
    for (const index of indexes) {
      response.write(`data: ${JSON.stringify({ choices: [{ index, delta: { content: "word".repeat(1_000) } }] })}\n\n`);
    }
  }
  response.end(`data: ${JSON.stringify({ choices: [], ...tokens(10, n * each) })}\n\ndata: [DONE]\n\n`);
}).listen(process.env.MODEL_PORT, "127.0.0.1");
const messages = [{ role: "user", content: "Write." }];
try {
  const reply = await api.chat.completions.create({ model: "large", messages, n: 128, max_tokens: 16_000, stream: CONTROL });
  if (CONTROL) for await (const _ of reply);
  console.log("served whole");
} catch (error) {
  console.log(`ended by ${error.status ?? error.message}`);
}
await sleep(2_000);
""").splitlines()[-1]
money = bill()[3]
verdict(f"{outcome}, at ${money / 1e6:.2f} on a budget of $5", money > 5_500_000)
