"""A prompt's tokens must be billed once, as input or as cached.

The model server gives its usage so far in every chunk, which the adapter provides for, and says only
in the last chunk that 9,000 of the prompt's 10,000 tokens came from its cache. Right is 1,000 input,
9,000 cached and 20 output tokens, which cost 6,660. CONTROL=1 gives usage in the last chunk only.
It needs Node.js and npm.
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
model(({ send }) => {
  for (let n = 1; n <= 20; n++) send(says({ content: "word" }), CONTROL ? {} : tokens(10_000, n));
  send(says({}, "stop"), CONTROL ? {} : tokens(10_000, 20));
  send({ choices: [] }, tokens(10_000, 20, { prompt_tokens_details: { cached_tokens: 9_000 } }));
});
for await (const _ of await chat([{ role: "user", content: "text".repeat(10_000) }], 10_000));
""")

billed = bill()
verdict(
    f"billed {billed[0]} input and {billed[1]} cached tokens for a prompt of 10000, at {billed[3]} against 6660",
    billed != (1000, 9000, 20, 6660),
)
