/** Sends calls while Node.js exits. No event loop runs then, so a worker does it and the exit waits. */
import type { AnyAnswer } from "./replies.js";

export interface Destination {
  url: string;
  headers: Record<string, string>;
}

type Echoed = AnyAnswer & { workspace?: string; key?: string };

const MOST_WAIT_MS = 5_000;

/** As text, since a bundler may have put this module into one file with the whole program. */
const WORKER = `
const { nodes, requests, port, done } = process.getBuiltinModule("node:worker_threads").workerData;
const ask = async ({ url, headers }, body) => {
  const response = await fetch(url + "/v1/batch", { method: "POST", headers, body, redirect: "error" });
  const { answers } = await response.json();
  if (answers.some(({ status }) => ["busy", "moving", "unknown"].includes(status))) throw answers;
  return answers;
};
const batches = [];
while (requests.length > 0) {
  const body = JSON.stringify({ requests: requests.splice(0, 500) });
  const inTurn = (node, i) => new Promise((go) => setTimeout(go, 500 * i)).then(() => ask(node, body));
  batches.push(Promise.any(nodes.map(inTurn)).then((answers) => port.postMessage(answers)));
}
Promise.allSettled(batches).then(() => {
  Atomics.store(done, 0, 1);
  Atomics.notify(done, 0);
});`;

/** Gives the answers that came in time. Several nodes may get the same call. */
export function sendBlocking(nodes: Destination[], requests: object[]): Echoed[] {
  const threads = process.getBuiltinModule("node:worker_threads");
  const { port1, port2: port } = new threads.MessageChannel();
  const done = new Int32Array(new SharedArrayBuffer(4));
  const workerData = { nodes, requests, port, done };
  try {
    new threads.Worker(WORKER, { eval: true, execArgv: [], workerData, transferList: [port] });
  } catch {
    // A process that may start no worker logs its bills.
    return [];
  }
  Atomics.wait(done, 0, 0, MOST_WAIT_MS);
  const answers: Echoed[] = [];
  for (let next = threads.receiveMessageOnPort(port1); next; ) {
    answers.push(...next.message);
    next = threads.receiveMessageOnPort(port1);
  }
  return answers;
}
