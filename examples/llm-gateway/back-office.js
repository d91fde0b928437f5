// Stands in for the page that gives out API keys, and for the payment provider.
import { Webhook } from "standardwebhooks";
import { makeApiKey } from "./api-keys.js";

const { SHOP_SECRET, PORT = "8080" } = process.env;
const [type, workspace, ...rest] = process.argv.slice(2);

if (type === "key") {
  console.log(makeApiKey(SHOP_SECRET, workspace, ...rest));
} else {
  const [payment, item] = rest;
  const bought = { plan: { plan: item }, credit: { tokens: Number(item) } }[type];
  const body = JSON.stringify({ type, data: { workspace, payment, ...bought } });
  const [id, now] = [`${type}-${payment}`, new Date()];
  const headers = {
    "webhook-id": id,
    "webhook-timestamp": Math.floor(now / 1000),
    "webhook-signature": new Webhook(SHOP_SECRET).sign(id, now, body),
  };
  const response = await fetch(`http://127.0.0.1:${PORT}/payments`, {
    method: "POST",
    headers,
    body,
  });
  process.stdout.write(await response.text());
  process.exitCode = response.ok ? 0 : 1;
}
