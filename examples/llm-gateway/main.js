import { once } from "node:events";
import { Client } from "tallyhall";
import { createGateway } from "./gateway.js";
import { createMockModel } from "./mock-model.js";

const { TALLYHALL_URL = "http://127.0.0.1:7400", TALLYHALL_TOKEN, PORT = "8080" } = process.env;
const tallyhall = new Client(TALLYHALL_URL.split(","), { token: TALLYHALL_TOKEN });

async function listen(server, port) {
  await once(server.listen(port, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

const limit = await tallyhall.putLimit("gateway-demo", "tokens", { limit: 1_000, period: "day" });
if (limit.status !== "ok") {
  console.error(`Is \`./tallyhall dev\` running? ${limit.message}`);
  process.exit(1);
}
const modelUrl = await listen(createMockModel(), 0);
const url = await listen(createGateway(tallyhall, modelUrl), Number(PORT));
console.log(`ready ${url}`);
console.log(`curl -N '${url}/chat?workspace=gateway-demo&prompt=every+word+costs+one+token'`);
