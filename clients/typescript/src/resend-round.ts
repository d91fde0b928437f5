/**
 * Resends in the background go in rounds. A try keeps Node.js running and a pause does not, so a
 * program that has ended exits between two rounds. Tries that overlapped would keep it for an hour.
 */
import { isolatesRequests, unrefTimer } from "./runtime.js";

const PAUSE_MS = 1_000;
/** Every bill that waits wakes within this time of a round's first try. */
const OPEN_MS = 1.5 * PAUSE_MS;

let tries = 0;
let openedAt = 0;

/** Tries until `send` resolves to true, as its last try must. */
export async function resendInRounds(
  forMs: number,
  send: (isLastTry: boolean) => Promise<boolean>,
): Promise<void> {
  const deadline = performance.now() + forMs;
  for (let isDone = false; !isDone; ) {
    await new Promise<void>((resolve) => unrefTimer(resolve, PAUSE_MS));
    const now = performance.now();
    // Where requests are isolated, a cancelled try would never end its round.
    if (tries === 0 || now - openedAt < OPEN_MS || isolatesRequests()) {
      openedAt = tries++ === 0 ? now : openedAt;
      isDone = await send(now > deadline).finally(() => tries--);
    }
  }
}
