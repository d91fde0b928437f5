import { createServer } from "node:http";
import { createInterface } from "node:readline";
import { Readable } from "node:stream";
import { RefusedError } from "tallyhall";

/** Short, so that a gateway that dies frees its holds soon. A live one keeps extending them. */
const HOLD_MS = 3_000;

/** Serves `GET /chat?workspace=&prompt=&max_tokens=`, and bills for exactly what it streamed. */
export function createGateway(tallyhall, modelUrl) {
  return createServer(async (request, response) => {
    const query = new URL(request.url, "http://gateway").searchParams;
    const prompt = query.get("prompt") ?? "";
    const maxTokens = Number(query.get("max_tokens") ?? 100);
    const options = { key: request.headers["idempotency-key"], ttlMs: HOLD_MS };
    response.setHeader("content-type", "text/plain; charset=utf-8");
    try {
      // A real gateway would take the workspace from the caller's credentials.
      await tallyhall.withReservation(
        query.get("workspace"),
        { tokens: maxTokens },
        options,
        (hold) => relay(modelUrl, { prompt, max_tokens: maxTokens }, hold, response),
      );
      response.end();
    } catch (error) {
      fail(error, response);
    }
  });
}

async function relay(modelUrl, question, hold, response) {
  const stop = new AbortController();
  response.on("close", () => stop.abort());
  // If the hold is lost the model must stop, since nothing more could be billed.
  const keepAlive = setInterval(
    () => hold.extend(HOLD_MS).catch((e) => stop.abort(e)),
    HOLD_MS / 3,
  );
  try {
    const body = JSON.stringify(question);
    const model = await fetch(modelUrl, { method: "POST", body, signal: stop.signal });
    // An empty reply costs nothing; with no use recorded at all, the whole hold would be billed.
    hold.use("tokens", 0);
    for await (const token of createInterface({ input: Readable.fromWeb(model.body) })) {
      hold.use("tokens", 1);
      response.write(`${token} `);
    }
  } finally {
    clearInterval(keepAlive);
  }
}

function fail(error, response) {
  if (response.headersSent) {
    response.destroy();
    return;
  }
  const codes = { denied: 429, invalid: 400, no_limit: 404, allowed: 409, mismatch: 409 };
  response.statusCode = error instanceof RefusedError ? (codes[error.answer.status] ?? 503) : 502;
  response.end(`${error.message}\n`);
}
