// Stands in for a model: it repeats the last message a word at a time, and gives its usage last.
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

async function reply(request, response) {
  const { model, messages, stream } = await json(request);
  const words = `${messages.at(-1).content}`.match(/\S+\s*/g) ?? [];
  const usage = { prompt_tokens: words.length, completion_tokens: words.length };
  response.setHeader("content-type", stream ? "text/event-stream" : "application/json");
  if (!stream) {
    const message = { role: "assistant", content: words.join("") };
    return response.end(JSON.stringify({ model, choices: [{ index: 0, message }], usage }));
  }
  for (const content of words) {
    const choices = [{ index: 0, delta: { content } }];
    response.write(`data: ${JSON.stringify({ model, choices })}\n\n`);
    await sleep(50);
  }
  response.end(`data: ${JSON.stringify({ model, choices: [], usage })}\n\ndata: [DONE]\n\n`);
}

createServer((request, response) =>
  reply(request, response).catch(() => response.writeHead(400).end()),
).listen(process.argv[2], "127.0.0.1");
