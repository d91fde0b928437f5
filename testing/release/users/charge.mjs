import { Client } from "tallyhall";

const client = new Client(process.argv[2]);
await client.putLimit("typescript", "tokens", { limit: 10, period: "lifetime" });
console.log((await client.charge("typescript", { tokens: 7 })).status);
await client.close();
