"""A stream that may run unchecked must not be stopped by the end of an outage, while money and cap remain.

A priced stream of 25 s is admitted, and the cluster is then away for longer than the hold's time to
live, which is 4 s here. The stream goes on from the cap. Right is that all its 1,000 words arrive, and
are billed. CONTROL=1 gives a time to live of 60 s. It needs Node.js and npm.
"""

import os
import shutil
import subprocess
import threading
import time

from harness import PORT, SCRATCH, URL, eventually, program, put, require, usage, verdict
from operator_kit import found, kill, start, wait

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


def outage():
    eventually(lambda: usage("acme", "money")["held"], 100)
    time.sleep(1)
    kill(0)
    time.sleep(5)
    start(0)


customer()
threading.Thread(target=outage, daemon=True).start()
outcome = run_caller(r"""
model(async ({ send }) => {
  for (let n = 0; n < 1_000; n++) {
    send(says({ content: "word" }));
    await sleep(25);
  }
  send(says({}, "stop"), tokens(100, 1_000));
});
const client = new Client(process.env.NODE_URL, { unchecked: { atMost: { money: 1e9 }, spool: "bills" } });
const messages = [{ role: "user", content: "text".repeat(100) }];
const options = { prices, growBy: { output_tokens: 100 }, uncheckedAfterMs: 1_000, ttlMs: CONTROL ? 60_000 : 4_000 };
const stream = await client.withStreamReservation("acme", { input_tokens: 100, output_tokens: 100 }, options, async (hold) => {
  if (hold.unchecked) throw new Error("the stream was not admitted");
  return meterOpenAi(hold, await openai.chat.completions.create({ model: "large", messages, stream: true }), messages);
});
let [read, end] = [0, "ended"];
try {
  for await (const chunk of stream) read += chunk.choices[0].delta.content === "word";
} catch (error) {
  end = `${error.message.split(":")[0]} (${error.answer?.status}, hold ${error.answer?.hold})`;
}
await client.close();
console.log(`${read} of 1000 words, then: ${end}`);
""")
wait("ready", 0)
billed = bill()
verdict(
    f"{outcome}; {billed[3]} of 1000000000 spent",
    not outcome.startswith("1000 ") or billed[2] != 1000,
)
