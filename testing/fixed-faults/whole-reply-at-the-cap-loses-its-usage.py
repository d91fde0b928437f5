"""A whole reply that has come must be billed its usage, also if it takes the last of the unchecked cap.

Through the Vercel AI SDK's `generateText`, an unchecked scope gets a reply of 2,000 tokens of text and
20,000 of hidden reasoning. That does not fit the cap, so the scope may throw. Another client then
settles its bill. Right is 22,000 output tokens. CONTROL=1 has a larger cap. It needs Node.js and npm.
"""

import os
import shutil
import subprocess

from harness import PORT, SCRATCH, URL, eventually, program, put, require, usage, verdict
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
    return run(app, "node", "main.js", NODE_URL=URL, MODEL_PORT=str(PORT + 20))


def customer(money=10**9):
    found([0])
    for name in ("input_tokens", "cached_tokens", "output_tokens"):
        put("acme", 10**12, name=name)
    put("acme", money, name="money")


def bill():
    """Input, cached and output tokens, and money, once nothing is held."""
    require(eventually(lambda: not usage("acme", "money")["held"], 20), "the hold did not end")
    rows = [usage("acme", n) for n in ("input_tokens", "cached_tokens", "output_tokens", "money")]
    return tuple(row["used"] + row["overage"] for row in rows)


customer()
run_caller(r"""
import { createOpenAICompatible } from "@ai-sdk/openai-compatible";
import { generateText, wrapLanguageModel } from "ai";

createServer((_, response) => {
  const choices = [{ index: 0, message: { role: "assistant", content: "word".repeat(2_000) }, finish_reason: "stop" }];
  response.writeHead(200, { "content-type": "application/json" });
  response.end(JSON.stringify({ id: "c", created: 1, model: "large", choices, ...tokens(100, 22_000) }));
}).listen(process.env.MODEL_PORT, "127.0.0.1");
const bills = [];
const unchecked = { atMost: { money: CONTROL ? 1e9 : 10_000 }, spool: (bill) => bills.push(bill) };
const away = new Client(`http://127.0.0.1:${Number(process.env.MODEL_PORT) + 1}`, { unchecked });
const inner = createOpenAICompatible({ name: "mock", baseURL })("large");
await away
  .withStreamReservation("acme", { input_tokens: 100, ...growBy }, { prices, growBy, uncheckedAfterMs: 300 }, (hold) =>
    generateText({ model: wrapLanguageModel({ model: inner, middleware: meterAiSdk(hold) }), prompt: "text".repeat(100) }))
  .catch((error) => {
    if (error.name !== "RefusedError") throw error;
  });
if (bills.length === 0) throw new Error("the spool got no bill");
for (const bill of bills) await tallyhall.settle(bill);
""")
output = bill()[2]
verdict(f"{output} output tokens billed for a reply whose usage had 22000", output != 22_000)
