// The judge's programs for the real TypeScript client. See Load.java for the orders and the counts.
import { createInterface } from "node:readline";

const [module, processes, callers, urls] = process.argv.slice(2);
const { Client } = await import(module);
console.log("ready");
for await (const line of createInterface({ input: process.stdin })) {
  const [timeoutMs, inFlight, giveUpMs, seconds, ...rates] = line.split(" ").map(Number);
  const clients = Array.from(
    { length: Math.ceil(callers / processes) },
    () =>
      new Client(
        urls.split(",").map((url) => `http://${url}`),
        { timeoutMs },
      ),
  );
  const [zero, endMs, counts, timers, prefix] = [
    performance.now(),
    Math.round(seconds * 1000),
    {},
    [],
    crypto.randomUUID().slice(0, 24),
  ];
  let [fired, nextArrival, backlog, doubt, keys, room] = [
    0,
    0,
    0,
    0,
    1e11,
    Math.floor(inFlight / processes),
  ];
  const now = () => performance.now() - zero;
  const row = (name) => {
    counts[name] ??= Array(Math.floor(endMs / 100)).fill(0);
    return counts[name];
  };
  const count = (name, n) => {
    if (fired < endMs) row(name)[Math.floor(fired / 100)] += n;
  };
  const after = (ms, task) => {
    const at = Math.max(fired + 1, Math.floor(now() + ms));
    timers[at] ??= [];
    timers[at].push(task);
  };
  const job = (op, key, client) => {
    const born = now();
    let [pauseMs, lost] = [10, false];
    backlog++;
    const send = () => {
      if (giveUpMs > 0 && now() - born >= giveUpMs) {
        backlog--;
        return count("gave_up", 1);
      }
      count("tries", 1);
      doubt += op !== "reserve" && !lost;
      (op === "commit"
        ? client.commit("hot", key)
        : client[op]("hot", { t: 1 }, op === "reserve" ? { key, ttlMs: endMs + 2_000 } : { key })
      ).then(heard);
    };
    const heard = ({ status, message, retry_after_ms }) => {
      const refused = status === "busy" || status === "moving";
      lost = status === "unknown" || (lost && refused);
      doubt -= op !== "reserve" && !lost;
      if (refused || lost || status === "voided") {
        count(!refused ? status : message.includes("in the client") ? "unsent" : "refused", 1);
        key = status === "voided" ? prefix + keys++ : key;
        after(Math.max(retry_after_ms ?? 0, Math.random() * pauseMs), send);
        pauseMs = Math.min(2 * pauseMs, 1000);
        return;
      }
      backlog--;
      count("odd", status !== "allowed" && status !== "committed");
      count("billed", op !== "reserve");
      if (op === "commit") return count("confirmed", 1);
      count("decided", 1);
      count("wait_ms", Math.round(now() - born));
      count("within_100ms", now() - born <= 100);
      room += inFlight > 0;
      if (op === "reserve") after(200, () => job("commit", key, client));
    };
    send();
  };
  const arrive = () => {
    count("offered", 1);
    job(
      Math.random() < 0.4 ? "reserve" : "charge",
      prefix + keys++,
      clients[Math.floor(Math.random() * clients.length)],
    );
  };
  while (fired < endMs) {
    await new Promise((resolve) => setTimeout(resolve, 1));
    for (const until = Math.min(Math.floor(now()), endMs); fired < until; ) {
      count("lag_ms", until - fired - 1);
      row("backlog")[Math.floor(fired / 100)] = backlog;
      if (++fired === endMs) break;
      for (const task of timers[fired] ?? []) task();
      timers[fired] = undefined;
      let rate = 0;
      for (let i = 0; i < rates.length && rates[i] * 1000 <= fired; i += 2)
        rate = rates[i + 1] / processes;
      for (
        ;
        rate > 0 && nextArrival < fired;
        nextArrival -= (Math.log(Math.random()) * 1000) / rate
      )
        arrive();
    }
    for (; room > 0 && fired < endMs; room--) arrive();
  }
  row("doubt")[0] = doubt;
  console.log(JSON.stringify(counts));
}
process.exit(0);
