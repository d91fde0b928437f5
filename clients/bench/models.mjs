// Times priced streams and unchecked scopes, few and many. Usage: models.mjs URLS UNUSED_URL
import assert from "node:assert/strict";
import { mkdtempSync, readdirSync, rmdirSync, utimesSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, ModelCall, PriceList } from "../typescript/dist/index.js";

const [urls, unusedUrl, workspace] = [
  process.argv[2].split(","),
  process.argv[3],
  crypto.randomUUID(),
];
const prices = new PriceList("money", "1", { m: { input_tokens: 1e6, output_tokens: 1e6 } }).of(
  "m",
);
const [client, growBy] = [new Client(urls), { output_tokens: 500 }];
for (const meter of ["money", "input_tokens", "output_tokens", "tokens"]) {
  await client.putLimit(workspace, meter, { limit: 1e15, period: "lifetime" });
}
const used = async (meter) =>
  (await client.usage(workspace)).usage.find(({ name }) => name === meter).used;
const secondsSince = (began) => ((performance.now() - began) / 1000).toFixed(2);

async function* words(count) {
  yield* Array(count).fill("word");
}

for (const chunks of [10, 10, 100_000]) {
  const [before, began] = [await used("money"), performance.now()];
  const stream = await client.withStreamReservation(
    workspace,
    growBy,
    { prices, growBy },
    (hold) => {
      const call = new ModelCall(hold);
      return hold.until(words(chunks), (word) => call.heard(word));
    },
  );
  await stream.pipeTo(new WritableStream());
  console.log(
    `TypeScript: a stream of ${chunks} chunks, ${(performance.now() - began).toFixed(1)} ms`,
  );
  assert.equal((await used("money")) - before, chunks);
}

for (const scopes of [1, 5_000]) {
  const [before, spool] = [await used("tokens"), mkdtempSync(`${tmpdir()}/spool`)];
  const unchecked = { atMost: { tokens: scopes }, spool };
  const away = new Client(unusedUrl, { unchecked });
  let [left, began] = [scopes, performance.now()];
  const caller = async () => {
    while (left-- > 0) {
      await away.withReservation(workspace, { tokens: 1 }, { uncheckedAfterMs: 100 }, () => {});
    }
  };
  await Promise.all(Array.from({ length: 200 }, caller));
  const served = secondsSince(began);
  await away.close();
  for (const name of readdirSync(spool)) {
    utimesSync(`${spool}/${name}`, 0, 0);
  }
  began = performance.now();
  const heir = new Client(urls, { unchecked });
  while (readdirSync(spool).length > 0) {
    await sleep(20);
  }
  console.log(
    `TypeScript: ${scopes} unchecked scopes served in ${served} s, settled in ${secondsSince(began)} s`,
  );
  assert.equal((await used("tokens")) - before, scopes);
  await heir.close();
  rmdirSync(spool);
}
