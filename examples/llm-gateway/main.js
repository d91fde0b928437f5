import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "tallyhall";
import { DeliveryLog } from "./delivery-log.js";
import { createGateway } from "./gateway.js";
import { createMockModel } from "./mock-model.js";

const RECOVERY_PAUSE_MS = 10_000;

const {
  TALLYHALL_URL = "http://127.0.0.1:7400",
  TALLYHALL_TOKEN,
  PORT = "8080",
  DELIVERY_LOG = `deliveries-${PORT}.jsonl`,
  MODEL_URL,
  SHOP_SECRET,
  ALERTS_SECRET,
} = process.env;
const tallyhall = new Client(TALLYHALL_URL.split(","), { token: TALLYHALL_TOKEN });

async function listen(server, port) {
  await once(server.listen(port, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

const shop = SHOP_SECRET
  ? (await import("./shop.js")).createShop(tallyhall, SHOP_SECRET, ALERTS_SECRET)
  : undefined;
const limits = await (shop?.putPlans() ??
  tallyhall.putLimit("gateway-demo", "tokens", { limit: 1_000, period: "day" }));
if (limits.status !== "ok") {
  console.error(`Is \`./tallyhall dev\` running? ${limits.message}`);
  process.exit(1);
}
const log = new DeliveryLog(DELIVERY_LOG);
const modelUrl = MODEL_URL ?? (await listen(createMockModel(), 0));
const gateway = createGateway(tallyhall, modelUrl, log, shop);
// Listen before recovering: this fails if another gateway owns the port and its log.
const url = await listen(gateway, Number(PORT));

for (const signal of ["SIGINT", "SIGTERM"]) {
  process.once(signal, async () => {
    // Each stream ends as if its caller had hung up, and is billed for what it delivered.
    gateway.close().closeAllConnections();
    await tallyhall.close().catch(() => {
      console.error(`The next start bills these streams from ${DELIVERY_LOG}.`);
      process.exitCode = 1;
    });
    setImmediate(() => process.exit());
  });
}

await log.recover(tallyhall);
console.log(`ready ${url}`);
if (!shop) {
  console.log(`curl -N '${url}/chat?workspace=gateway-demo&prompt=every+word+costs+one+token'`);
}

// The client gives a bill up after an hour. The log does not.
while (await sleep(RECOVERY_PAUSE_MS).then(() => gateway.listening)) {
  await log.recover(tallyhall).catch((error) => console.error(error.message));
}
