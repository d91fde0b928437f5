/** Tells of work that could not be billed. */
import type { Amounts } from "./answers.js";
import { sendBlocking } from "./blocking-batch.js";
import type { Scope } from "./scope.js";
import type { Details } from "./scope-log.js";

const EXIT_WAIT_MS = 10_000;
const PAUSE_MS = 5;
const ENDING_SIGNALS = new Map<string | number, string>([
  [1, "SIGHUP"],
  [2, "SIGINT"],
  [3, "SIGQUIT"],
  [15, "SIGTERM"],
]);
/** Bundlers for browsers and edge runtimes replace or refuse a bare `process`. */
const node = globalThis.process;

/** The lines that were logged since standard error last kept up. */
const queuedLines: string[] = [];

/** The final report or record that a scope's work needs. Making it twice bills once. */
export interface Bill extends Details {
  call: "report" | "record";
  workspace: string;
  key: string;
  amounts: Amounts;
  /**
   * In RFC 3339. No call billed this work before then. Pass it on, or a cluster that has lost the
   * key would take the bill for new.
   */
  firstSentAt: string;
}

/** The client is closed, and these `bills` may not have reached the cluster. */
export class UnbilledError extends Error {
  override readonly name = "UnbilledError";

  constructor(readonly bills: Bill[]) {
    super(`closing gave up on work that may be unbilled: ${JSON.stringify(bills)}`);
  }
}

export function sumOf(amounts: Amounts): number {
  return Object.values(amounts).reduce((sum, amount) => sum + amount, 0);
}

export function logUnbilled(what: "resending" | "gave up on", work: Bill, cause: unknown): void {
  if (sumOf(work.amounts) === 0) {
    return;
  }
  const details = `${JSON.stringify(work)}, after ${JSON.stringify(cause)}`;
  const line = `tallyhall: ${what} work that may be unbilled: ${details}`;
  console.error(line);
  if (isLogBehind()) {
    queuedLines.push(line);
  } else {
    queuedLines.length = 0;
  }
}

/** Node.js queues what a full pipe does not take, and an exit drops that queue. */
function isLogBehind(): boolean {
  return node?.stderr?.writableLength > 0;
}

/** A line that did get out is repeated, which is safe. A reader that has stopped is left behind. */
function writeQueuedLines(): void {
  const { writeSync } = node.getBuiltinModule("node:fs");
  let rest = Buffer.from(`\n${queuedLines.join("\n")}\n`);
  for (let pauses = 0; rest.length > 0 && pauses < EXIT_WAIT_MS / PAUSE_MS; ) {
    try {
      rest = rest.subarray(writeSync(node.stderr.fd, rest));
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "EAGAIN") {
        return;
      }
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, PAUSE_MS);
      pauses++;
    }
  }
}

/** A close has left them to the exit, since a usage might have replaced them. */
function billEstimates(): void {
  const left = [...unsettled].filter((scope) => scope.leavesEstimates);
  for (const resender of new Set(left.map((scope) => scope.resender))) {
    const own = left.filter((scope) => scope.resender === resender);
    const reports = own.map((scope) => scope.reportAtExit());
    const answers = sendBlocking(resender.destinations, reports);
    const byKey = new Map(answers.map((it) => [JSON.stringify([it.workspace, it.key]), it]));
    for (const [i, { workspace, key }] of reports.entries()) {
      own[i]?.heardAtExit(byKey.get(JSON.stringify([workspace, key])));
    }
  }
}

/** Abandoned work that has been billed is not here. */
export const unsettled = new Set<Scope>();

/** The bills that have been left to a spool, until it has taken or settled them. */
export const unstored = new Map<object, { bill: Bill; spool: object }>();

if (node?.versions?.node) {
  // Node.js has nothing left to run, so this work will never end, and no resend will come.
  node.on("beforeExit", () => {
    for (const scope of [...unsettled]) {
      void scope.settleAtExit();
    }
  });
  node.once("exit", beforeTheEnd);
}

function beforeTheEnd(): void {
  billEstimates();
  for (const scope of unsettled) {
    scope.giveUp("the process exited before this work was billed");
  }
  for (const { bill } of unstored.values()) {
    logUnbilled("gave up on", bill, "the process exited before the spool had it");
  }
  if (isLogBehind() && queuedLines.length > 0) {
    writeQueuedLines();
  }
}

let watchesOwnSignals = false;

/** Frameworks shut down at a signal, and then send it again to die of it, with no `exit` event. */
export function watchOwnSignals(): void {
  if (watchesOwnSignals || !node?.versions?.node) {
    return;
  }
  watchesOwnSignals = true;
  const kill = node.kill.bind(node);
  node.kill = (pid, signal = "SIGTERM") => {
    const name = ENDING_SIGNALS.get(signal) ?? `${signal}`;
    const ends = [...ENDING_SIGNALS.values()].includes(name) && node.listenerCount(name) === 0;
    // A container's first process outlives such a signal, so its usage may yet come.
    if (pid === node.pid && pid !== 1 && ends) {
      beforeTheEnd();
    }
    return kill(pid, signal);
  };
}
