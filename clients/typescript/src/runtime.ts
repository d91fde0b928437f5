/** What differs between JavaScript runtimes. */

/**
 * Cloudflare Workers and Vercel's edge runtime cancel a request's fetches and timers when it ends.
 * There a call must not wait for a batch that another request started.
 */
export function isolatesRequests(): boolean {
  return userAgent() === "Cloudflare-Workers" || "EdgeRuntime" in globalThis;
}

/**
 * True only of Node.js's own `fetch`. Deno's sends a request again when a reused connection breaks,
 * and shows only the second reply.
 */
export function sendsOnce(given: typeof fetch): boolean {
  return isNode() && given === globalThis.fetch;
}

/** Runtimes that imitate `process` give their name in `navigator`. */
export function isNode(): boolean {
  return (
    Boolean(globalThis.process?.versions?.undici) && (userAgent() ?? "Node").startsWith("Node")
  );
}

/** npm only warns of a version that `engines` rules out. There, an exit could not log its bills. */
export function checkNodeVersion(): void {
  const node = globalThis.process;
  if (isNode() && !node.getBuiltinModule) {
    throw new Error(`tallyhall needs Node.js 20.16, or 22.3 or later, not ${node.version}`);
  }
}

export function userAgent(): string | undefined {
  return (globalThis as { navigator?: { userAgent?: string } }).navigator?.userAgent;
}

/** It does not keep Node.js running. Other runtimes have no `unref`. */
export function unrefTimer(run: () => unknown, ms: number): ReturnType<typeof setTimeout> {
  const timer = setTimeout(run, Math.max(Math.ceil(ms), 0));
  timer.unref?.();
  return timer;
}

export function unlessAborted<T>(promise: Promise<T>, signal?: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal?.reason);
    signal?.addEventListener("abort", abort);
    promise.then(resolve, reject).finally(() => signal?.removeEventListener("abort", abort));
  });
}
