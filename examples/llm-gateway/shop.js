import { text } from "node:stream/consumers";
import { Webhook } from "standardwebhooks";
import { readApiKey } from "./api-keys.js";
import { PLANS } from "./plans.js";

const LARGEST_EVENT_BYTES = 16_384;
const DONE = { status: "ok" };

/** Sells plans and credit. Tallyhall keeps who has what, so the shop stores nothing. */
export function createShop(tallyhall, secret, alertsSecret) {
  // Each uses the payment's id as its key, so an event that comes twice counts once.
  const payments = {
    plan: ({ workspace, payment, plan }) => tallyhall.putWorkspace(workspace, { plan }, payment),
    credit: async ({ workspace, payment, tokens }) => {
      // Only a request brings the default plan. For any customer but a new one, this is a conflict.
      await tallyhall.putWorkspace(workspace, { plan: "free", ifVersion: 0 });
      return tallyhall.grant(workspace, "tokens", tokens, payment, "never");
    },
    chargeback: ({ workspace, payment }) => tallyhall.takeBack(workspace, "tokens", payment),
  };
  const alerts = {
    threshold: ({ workspace, percent }, id) =>
      send({ id, to: workspace, mail: `You have used ${percent}% of your tokens.` }),
    first_denial: ({ workspace }, id) =>
      send({ id, to: workspace, mail: "Buy credit or a plan to go on." }),
    final: ({ workspace, usage: { period_start, used, overage, refunded } }, id) =>
      send({ id, to: workspace, invoice: { period_start, used, overage, refunded } }),
  };

  function callerOf(request) {
    const owner = readApiKey(secret, request.headers.authorization?.replace(/^Bearer /, "") ?? "");
    return owner && { ...owner, labels: { model: "mock" }, perStream: { requests: 1 } };
  }

  async function showAccount(request, response) {
    const { workspace, subject, member } = callerOf(request) ?? {};
    if (!workspace) {
      return reply(response, 401, { status: "unauthorized" });
    }
    const reads = await Promise.all([
      tallyhall.workspace(workspace),
      tallyhall.grants(workspace, "tokens"),
      tallyhall.usage(workspace),
      tallyhall.subjectUsage(workspace, { subject }),
      tallyhall.subjectUsage(workspace, { subject, member }),
    ]);
    const failed = reads.find((read) => read.status !== "ok");
    const [{ plan }, { grants }] = reads;
    const usage = reads.flatMap((read) => read.usage ?? []);
    reply(response, failed ? 503 : 200, failed ?? { plan, credit: grants, usage });
  }

  async function putPlans() {
    const puts = Object.entries(PLANS).map(([name, limits]) =>
      tallyhall.putPlan(name, limits, { default: name === "free", itemise: true }),
    );
    return (await Promise.all(puts)).find((put) => put.status !== "ok") ?? DONE;
  }

  const routes = {
    "GET /account": showAccount,
    "POST /payments": receive(secret, payments),
    "POST /alerts": alertsSecret ? receive(alertsSecret, alerts) : undefined,
  };
  return { routes, callerOf, putPlans };
}

/** Serves signed events. Their sender repeats each one until it is answered with a 2xx. */
function receive(secret, handlers) {
  const webhook = new Webhook(secret);
  return async (request, response) => {
    if (!(Number(request.headers["content-length"]) <= LARGEST_EVENT_BYTES)) {
      return reply(response, 413, { status: "invalid" });
    }
    try {
      const { type, data } = webhook.verify(await text(request), request.headers);
      const answer = await handlers[type](data, request.headers["webhook-id"]);
      reply(response, ["ok", "granted", "taken_back"].includes(answer.status) ? 200 : 503, answer);
    } catch (error) {
      reply(response, 400, { status: "invalid", message: error.message });
    }
  };
}

/** Stands in for a service for mail or invoices, which would take `id` as its idempotency key. */
function send(message) {
  console.log(JSON.stringify(message));
  return DONE;
}

function reply(response, code, body) {
  response.writeHead(code, { "content-type": "application/json" }).end(`${JSON.stringify(body)}\n`);
}
