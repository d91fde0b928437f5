/**
 * Resends in the background go in rounds. A try keeps Node.js running and a pause does not, so a
 * program that has ended exits between two rounds. Tries that overlapped would keep it for an hour.
 */
import { isolatesRequests } from "./runtime.js";

export const RESEND_PAUSE_MS = 1_000;
/** Every bill that waits wakes within this time of a round's first try. */
const OPEN_MS = 1.5 * RESEND_PAUSE_MS;

let tries = 0;
let openedAt = 0;

/** Where requests are isolated, a cancelled try would never end its round. */
export function mayResend(): boolean {
  return tries === 0 || performance.now() - openedAt < OPEN_MS || isolatesRequests();
}

export async function resendInRound<T>(send: () => Promise<T>): Promise<T> {
  if (tries++ === 0) {
    openedAt = performance.now();
  }
  try {
    return await send();
  } finally {
    tries--;
  }
}
