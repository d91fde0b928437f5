import { userAgent } from "../runtime.js";

/**
 * Next.js and others keep answers whatever their headers say. Cloudflare Workers obey the headers,
 * and throw on this option under compatibility dates before 2024-11-11.
 */
const NO_CACHE = userAgent() === "Cloudflare-Workers" ? {} : { cache: "no-store" as const };

export interface Outgoing {
  url: string;
  method: string;
  headers: Record<string, string>;
  body?: string | undefined;
  timeoutMs: number;
}

export interface Reader {
  begin(code: number, header: (name: string) => string): void;
  read(text: string): void;
}

/** One HTTP request. It fails as `fetch` does: with a `TimeoutError`, or with a `cause`. */
export type Exchange = (request: Outgoing, reader: Reader) => Promise<void>;

export function byFetch(send: typeof fetch): Exchange {
  return async ({ url, method, headers, body, timeoutMs }, reader) => {
    const response = await send(url, {
      method,
      headers: new Headers(headers),
      body,
      ...NO_CACHE,
      // A redirect is never followed. Edge runtimes throw on "error" before they send.
      redirect: "manual",
      signal: AbortSignal.timeout(timeoutMs),
    });
    reader.begin(response.status, (name) => response.headers.get(name) ?? "");
    if (!response.headers.get("content-type")?.includes("ndjson") || !response.body) {
      reader.read(await response.text());
      return;
    }
    const [pieces, decoder] = [response.body.getReader(), new TextDecoder()];
    for (let piece = await pieces.read(); !piece.done; piece = await pieces.read()) {
      reader.read(decoder.decode(piece.value, { stream: true }));
    }
  };
}

/** Node.js's own client, which takes a fraction of the CPU of its `fetch`. */
export function byNode(): Exchange {
  const plain = process.getBuiltinModule("node:http");
  const secure = process.getBuiltinModule("node:https");
  return ({ url, method, headers, body, timeoutMs }, reader) =>
    new Promise((resolve, reject) => {
      const fail = (cause: unknown) => {
        clearTimeout(timer);
        reject(new TypeError("the request failed", { cause }));
      };
      const client = url.startsWith("https:") ? secure : plain;
      const request = client.request(url, { method, headers }, (response) => {
        reader.begin(response.statusCode ?? 0, (name) => `${response.headers[name] ?? ""}`);
        response.setEncoding("utf8").on("data", reader.read).on("error", fail);
        response.on("end", () => {
          clearTimeout(timer);
          resolve();
        });
      });
      const timer = setTimeout(() => {
        reject(new DOMException("the request ran out of time", "TimeoutError"));
        request.destroy();
      }, timeoutMs);
      request.on("error", fail).end(body);
    });
}
