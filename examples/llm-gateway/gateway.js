import { createServer } from "node:http";
import { RefusedError } from "tallyhall";

/** Short, so that a gateway that dies frees its holds soon. The client keeps extending them. */
const HOLD_MS = 3_000;
/** A caller or a model that stalls would otherwise keep its connection for good. */
const IDLE_MS = 30_000;

const CODES = {
  invalid: 400,
  no_limit: 404,
};
/** Not `voided`: an outage closed that key before anything was done, so it is a 503. */
const KEY_IS_USED = ["allowed", "conflict", "mismatch"];

/** Without a shop, a caller names its own workspace, and only tokens are limited. */
const NO_SHOP = {
  routes: {},
  callerOf: (_, query) => ({ workspace: query.get("workspace") }),
};

/**
 * Serves `GET /chat?prompt=&max_tokens=`, and bills for exactly what it delivered.
 * `log` is a `DeliveryLog`, without which a crash loses each open stream's last second.
 */
export function createGateway(tallyhall, modelUrl, log, shop = NO_SHOP) {
  return createServer(async (request, response) => {
    const [path, ...search] = request.url.split("?");
    const query = new URLSearchParams(search.join("?"));
    const maxTokens = query.get("max_tokens") ?? "100";
    response.setHeader("content-type", "text/plain; charset=utf-8");
    response.setHeader("x-content-type-options", "nosniff");
    const route = `${request.method} ${path}`;
    if (route !== "GET /chat") {
      return shop.routes[route]?.(request, response) ?? refuse(response, 404, "no such route");
    }
    const caller = shop.callerOf(request, query);
    if (!caller) {
      return refuse(response, 401, "the API key is missing or wrong");
    }
    if (!/^\d+$/.test(maxTokens)) {
      return refuse(response, 400, "max_tokens must be a whole number");
    }
    const { workspace, perStream = {}, ...details } = caller;
    const question = { prompt: query.get("prompt") ?? "", max_tokens: Number(maxTokens) };
    // Watched from the start, since a caller may hang up before its reservation is made.
    const hangUp = new AbortController();
    response.on("close", () => hangUp.abort());
    response.setTimeout(IDLE_MS);
    const { signal } = hangUp;
    // The prefix keeps a caller from taking a key that a bill will need.
    const given = request.headers["idempotency-key"];
    const options = { ...details, key: given && `chat:${given}`, ttlMs: HOLD_MS, signal };
    let stream;
    let line;
    let tokens = 0;
    let isWhole = false;
    try {
      await tallyhall.withStreamReservation(
        workspace,
        { ...perStream, tokens: question.max_tokens },
        options,
        async (hold) => {
          stream = hold;
          line = { ...caller, key: hold.key, at: Date.now() };
          for (const [meter, amount] of Object.entries(perStream)) {
            hold.use(meter, amount);
          }
          for await (const token of ask(modelUrl, question, signal)) {
            await deliver(response, `${token} `, signal);
            hold.use("tokens", 1);
            tokens++;
            log?.delivered({ ...line, tokens: 1 });
          }
          isWhole = true;
        },
      );
      response.end();
    } catch (error) {
      const refusal = await refusalOf(tallyhall, workspace, error);
      if (refusal === "denied") {
        if (error.answer.retry_after_ms) {
          response.setHeader("retry-after", error.answer.retry_after_ms / 1000);
        }
        return refuse(response, 429, `denied by ${error.answer.limit ?? "a suspension"}`);
      }
      // If the whole reply was delivered, end it normally even though settling failed.
      isWhole ? response.end() : fail(response, refusal, given);
    }
    if (stream?.settlement.status === "committed") {
      log?.billed(workspace, stream.key);
    } else if (tokens > 0) {
      log?.owes({ ...line, tokens });
    }
  });
}

/** The model's tokens, which come one to a line. */
async function* ask(modelUrl, question, signal) {
  const model = await fetch(modelUrl, { method: "POST", body: JSON.stringify(question), signal });
  if (!model.ok) {
    await model.body?.cancel();
    throw new Error(`the model answered HTTP ${model.status}`);
  }
  let partial = "";
  for await (const text of model.body.pipeThrough(new TextDecoderStream())) {
    const lines = (partial + text).split("\n");
    partial = lines.pop();
    yield* lines;
  }
  if (partial) {
    yield partial;
  }
}

/** Resolves once the operating system has taken the text. `write` alone may only buffer it. */
function deliver(response, text, signal) {
  signal.throwIfAborted();
  return new Promise((resolve, reject) => {
    const hungUp = () => reject(new Error("the caller hung up"));
    signal.addEventListener("abort", hungUp);
    response.write(text, (error) => {
      signal.removeEventListener("abort", hungUp);
      error || response.socket?.destroyed ? hungUp() : resolve();
    });
  });
}

/** Tallyhall's status, if that is what failed. */
async function refusalOf(tallyhall, workspace, error) {
  const answer = error instanceof RefusedError ? error.answer : {};
  if (answer.hold !== "expired") {
    return answer.status;
  }
  // An outage can expire a first request's hold too. Then nothing was billed.
  const { billed } = await tallyhall.lookup(workspace, answer.key);
  return billed?.tokens > 0 ? "conflict" : "expired";
}

function fail(response, status, givenKey) {
  if (response.headersSent) {
    response.destroy();
  } else if (status) {
    refuse(
      response,
      givenKey && KEY_IS_USED.includes(status) ? 409 : (CODES[status] ?? 503),
      status,
    );
  } else {
    refuse(response, 502, "the model failed");
  }
}

function refuse(response, code, message) {
  response.statusCode = code;
  response.end(`${message}\n`);
}
