// An OpenAI-compatible API with prices, credit, budgets, a free tier and invoices, and no database.
import { createHmac, timingSafeEqual } from "node:crypto";
import { createServer } from "node:http";
import { Writable } from "node:stream";
import { text } from "node:stream/consumers";
import { OpenAI } from "openai";
import { Client, ModelCall, meterOpenAi, PriceList } from "tallyhall";

const { TALLYHALL_URL, TALLYHALL_TOKEN: token, SECRET, PORT = 8080, SPOOL = "bills" } = process.env;
const CODES = { ok: 200, granted: 200, denied: 429, busy: 503, moving: 503, unknown: 503 };
const [DOLLAR, MAX_TOKENS] = [1_000_000, 4_096];
const MODELS = {
  small: { input_tokens: 150_000, cached_tokens: 75_000, output_tokens: 600_000 },
  large: { input_tokens: 2 * DOLLAR, cached_tokens: DOLLAR / 2, output_tokens: 8 * DOLLAR },
};
const priceList = new PriceList("money", "2027-01", MODELS);
const unchecked = { atMost: { money: 50 * DOLLAR }, spool: SPOOL };
const tallyhall = new Client(TALLYHALL_URL.split(","), { token, unchecked });
const { completions } = new OpenAI().chat;

// An organisation is a workspace, a team its subject, and an API key the team's member.
const budget = (usd, more) => ({ meter: "money", limit: usd * DOLLAR, period: "month", ...more });
const counted = { limit: Number.MAX_SAFE_INTEGER, period: "month", soft: true };
const limits = Object.fromEntries(Object.keys(MODELS.small).map((kind) => [kind, counted]));
limits.money = budget(5, { alertAt: [80, 100] });
limits.team = budget(500, { per: "subject" });
limits.key = budget(100, { per: "member" });
const plan = await tallyhall.putPlan("free", limits, { default: true, itemise: true });
if (plan.status !== "ok") console.error(`The plan was not stored: ${plan.message}`);

const mac = (message) => createHmac("sha256", SECRET).update(message).digest("base64url");
const isSame = (one, other) => timingSafeEqual(Buffer.from(mac(one)), Buffer.from(mac(other)));
const keyFor = (name) => `sk-${name}.${mac(`key ${name}`)}`;
const codeOf = ({ status = "ok" }) => CODES[status] ?? 400;
const fail = (status, message) => Promise.reject(Object.assign(new Error(message), { status }));

const events = () =>
  new TransformStream({
    transform: (chunk, to) => to.enqueue(`data: ${JSON.stringify(chunk)}\n\n`),
    flush: (to) => to.enqueue("data: [DONE]\n\n"),
  });

function chat(body, [org, subject, member]) {
  const [prices, growBy] = [priceList.of(body.model), { output_tokens: 500 }];
  const options = { subject, member, prices, growBy, uncheckedAfterMs: 1_000 };
  // A whole reply cannot be cut off, so it reserves all that it may write.
  const most = body.max_completion_tokens ?? body.max_tokens ?? MAX_TOKENS;
  const bound = body.stream || { [body.max_tokens ? "max_tokens" : "max_completion_tokens"]: most };
  const output_tokens = body.stream ? growBy.output_tokens : (body.n ?? 1) * most;
  const amounts = { input_tokens: JSON.stringify(body).length >> 2, output_tokens };
  const prompt = [body.messages, body.tools, body.functions, body.response_format];
  return tallyhall.withStreamReservation(org, amounts, options, async (hold) => {
    const stream_options = body.stream ? { include_usage: true } : undefined;
    const reply = await completions.create({ ...body, ...bound, stream_options });
    if (body.stream) return meterOpenAi(hold, reply, prompt);
    new ModelCall(hold, prompt).openai(reply);
    return reply;
  });
}

const forCustomers = {
  "POST /v1/chat/completions": chat,
  "GET /v1/models": () => ({ object: "list", data: Object.keys(MODELS).map((id) => ({ id })) }),
  "GET /v1/usage": (_, [org]) => tallyhall.usage(org),
  "GET /v1/usage/daily": (_, [org]) => tallyhall.history(org, "day", "model"),
};
const forSeller = {
  "POST /admin/keys": ({ org, team, name }) => ({ key: keyFor(`${org}.${team}.${name}`) }),
  "POST /admin/credit": async ({ org, micros, payment }) => {
    const grant = () => tallyhall.grant(org, "money", micros, payment, "never");
    const first = await grant();
    // The default plan makes an organisation only at its first call.
    if (first.status !== "not_found") return first;
    return tallyhall.putWorkspace(org, { plan: "free" }).then(grant);
  },
  "POST /admin/invoice": (it) => tallyhall.invoice(it.org, new Date(it.from), new Date(it.before)),
};

async function answer(request) {
  const key = request.headers.authorization?.replace("Bearer ", "") ?? "";
  const [, name] = key.match(/^sk-([\w-]+\.[\w-]+\.[\w-]+)\./) ?? [];
  const routes = isSame(key, SECRET) ? forSeller : isSame(key, keyFor(name)) && forCustomers;
  const route = routes[`${request.method} ${request.url}`];
  if (!route) await (routes ? fail(404, "no such route") : fail(401, "the API key is wrong"));
  const size = request.method === "GET" ? 0 : Number(request.headers["content-length"]);
  if (!(size <= 2 ** 20)) await fail(413, "a body needs a Content-Length of at most 1 MiB");
  return route(JSON.parse((await text(request)) || "{}"), name?.split("."));
}

async function serve(request, response) {
  const send = (status, body) =>
    response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body));
  try {
    const result = await answer(request);
    if (!(result instanceof ReadableStream)) return send(codeOf(result), result);
    response.writeHead(200, { "content-type": "text/event-stream" });
    await result.pipeThrough(events()).pipeTo(Writable.toWeb(response));
  } catch (error) {
    const status = error.answer ? codeOf(error.answer) : "status" in error && (error.status ?? 502);
    if (!response.headersSent) send(status || 400, { error: { message: error.message } });
  }
}

createServer(serve).listen(PORT, "127.0.0.1", () => console.log(`ready http://127.0.0.1:${PORT}`));
// Closing bills the open streams.
process.once("SIGTERM", () => tallyhall.close().finally(() => process.exit()));
