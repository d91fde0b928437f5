import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

/** A stand-in for a model: it streams the prompt back, one word a line, 100 ms apart. */
export function createMockModel() {
  return createServer(async (request, response) => {
    const { prompt, max_tokens: maxTokens } = await json(request);
    for (const word of prompt.split(/\s+/).slice(0, maxTokens)) {
      await sleep(100);
      if (response.destroyed) {
        return;
      }
      response.write(`${word}\n`);
    }
    response.end();
  });
}
