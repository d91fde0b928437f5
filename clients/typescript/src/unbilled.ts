/** Tells of work that could not be billed. */
import type { Amounts } from "./answers.js";

/** The commit or record that a scope's work needs. Making it twice bills once. */
export interface Bill {
  call: "commit" | "record";
  workspace: string;
  key: string;
  amounts: Amounts;
}

/** The client is closed, and these `bills` may not have reached the cluster. */
export class UnbilledError extends Error {
  override readonly name = "UnbilledError";

  constructor(readonly bills: Bill[]) {
    super(`closing gave up on work that may be unbilled: ${JSON.stringify(bills)}`);
  }
}

export function hasWork(amounts: Amounts): boolean {
  return Object.values(amounts).some((amount) => amount > 0);
}

export function logUnbilled(work: Bill, cause: unknown): void {
  const details = `${JSON.stringify(work)}, after ${JSON.stringify(cause)}`;
  console.error(`tallyhall: gave up on work that may be unbilled: ${details}`);
}

/** Called if the process exits. Nothing can be sent by then. */
export const exitReports = new Set<() => void>();

if (globalThis.process?.versions?.node) {
  process.once("exit", () => {
    for (const report of exitReports) {
      report();
    }
  });
}
