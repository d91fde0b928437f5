/** Tells of work that could not be billed. */
import type { Amounts } from "./answers.js";

const EXIT_WAIT_MS = 10_000;
const PAUSE_MS = 5;

/** The lines that were logged since standard error last kept up. */
const queuedLines: string[] = [];

/** The commit or record that a scope's work needs. Making it twice bills once. */
export interface Bill {
  call: "commit" | "record";
  workspace: string;
  key: string;
  amounts: Amounts;
  /**
   * In RFC 3339. No call billed this work before then. Pass it on, or a cluster that has lost the
   * key would take the bill for new. Only a bill that an earlier release stored lacks it.
   */
  firstSentAt?: string;
}

export type DatedBill = Required<Bill>;

/** The client is closed, and these `bills` may not have reached the cluster. */
export class UnbilledError extends Error {
  override readonly name = "UnbilledError";

  constructor(readonly bills: DatedBill[]) {
    super(`closing gave up on work that may be unbilled: ${JSON.stringify(bills)}`);
  }
}

export function hasWork(amounts: Amounts): boolean {
  return Object.values(amounts).some((amount) => amount > 0);
}

export function logUnbilled(work: DatedBill, cause: unknown): void {
  const details = `${JSON.stringify(work)}, after ${JSON.stringify(cause)}`;
  const line = `tallyhall: gave up on work that may be unbilled: ${details}`;
  console.error(line);
  if (isLogBehind()) {
    queuedLines.push(line);
  } else {
    queuedLines.length = 0;
  }
}

/** Node.js queues what a full pipe does not take, and an exit drops that queue. */
function isLogBehind(): boolean {
  return globalThis.process?.stderr?.writableLength > 0;
}

/** A line that did get out is repeated, which is safe. A reader that has stopped is left behind. */
function writeQueuedLines(): void {
  const { writeSync } = process.getBuiltinModule("node:fs");
  let rest = Buffer.from(`\n${queuedLines.join("\n")}\n`);
  for (let pauses = 0; rest.length > 0 && pauses < EXIT_WAIT_MS / PAUSE_MS; ) {
    try {
      rest = rest.subarray(writeSync(process.stderr.fd, rest));
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "EAGAIN") {
        return;
      }
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, PAUSE_MS);
      pauses++;
    }
  }
}

/** Called if the process exits. Nothing can be sent by then. */
export const exitReports = new Set<() => void>();

if (globalThis.process?.versions?.node) {
  process.once("exit", () => {
    for (const report of exitReports) {
      report();
    }
    if (isLogBehind() && queuedLines.length > 0) {
      writeQueuedLines();
    }
  });
}
