// Makes the scenarios' calls through the TypeScript client.
import { appendFileSync, existsSync, mkdirSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, RefusedError } from "tallyhall";

const FAILURE = new Error("the work failed");
let drain = async () => {};

const partyOf = ({ subject, member }) => ({ subject, member });

async function wait(gate) {
  mkdirSync(`${gate}/reached`);
  while (!existsSync(`${gate}/open`)) {
    await sleep(10);
  }
}

async function scope(client, fields) {
  const { workspace, amounts, key, ttl_ms: ttlMs, include_usage: includeUsage } = fields;
  const signal = fields.cancel_after_ms && AbortSignal.timeout(fields.cancel_after_ms);
  const options = {
    key,
    ttlMs,
    includeUsage,
    signal,
    ...partyOf(fields),
    labels: fields.labels,
  };
  const result = { status: "returned", ran: false };
  const remaining = (hold) => hold.usage?.find(({ name }) => name === "tokens").remaining;
  try {
    const [hold, before] = await client[
      fields.streams ? "withStreamReservation" : "withReservation"
    ](workspace, amounts, options, async (hold) => {
      result.ran = true;
      const actions = {
        use: () => hold.use("tokens", 1),
        request: () => hold.use("requests", 1),
        drain: () => {
          drain = () => sleep(3_000).then(actions.use);
        },
        extend: () => hold.extend(90_000),
        wait: () => wait(fields.gate),
        stream: async () => {
          for (;;) {
            actions.use();
            appendFileSync(`${fields.gate}/work`, ".");
            await sleep(10);
          }
        },
        close: () => client.close(),
        twin: async () =>
          Object.assign(result, { twin: await scope(client, { ...fields, steps: [] }) }),
        fail: () => Promise.reject(FAILURE),
      };
      for (const step of fields.steps) {
        await actions[step]();
      }
      return [hold, remaining(hold)];
    });
    if (fields.logs) {
      Object.assign(result, { log: hold.logLines, decided_at: hold.decidedAt });
    }
    return { ...result, remaining: includeUsage && [before, remaining(hold)] };
  } catch (error) {
    if (error instanceof RefusedError) {
      return { ...result, status: error.answer.status };
    }
    if (error === FAILURE || error === signal?.reason) {
      return { ...result, status: error === FAILURE ? "failed" : "cancelled" };
    }
    throw error;
  }
}

/** Makes the charges at once. The answers are in the order in which they came. */
async function burst(client, charges) {
  const answers = [];
  const charge = async ({ workspace, amounts, key }) =>
    answers.push(await client.charge(workspace, amounts, { key }));
  await Promise.all(charges.map(charge));
  return answers;
}

let client;
process.once("SIGTERM", async () => {
  await drain();
  await client.close();
  process.exit();
});

for await (const line of createInterface({ input: process.stdin })) {
  const fields = JSON.parse(line);
  const { workspace, amounts, key, name, owner, limit, period, replace, ttl_ms: ttlMs } = fields;
  client = new Client(process.env.NODES.split(","), {
    token: fields.token,
    timeoutMs: fields.timeout_ms,
  });
  const party = partyOf(fields);
  const options = {
    ...party,
    key,
    finishOnly: fields.finish_only,
    includeUsage: fields.include_usage,
    labels: fields.labels,
  };
  const calls = {
    charge: () => client.charge(workspace, amounts, options),
    reserve: () => client.reserve(workspace, amounts, { ...options, ttlMs, owner }),
    commit: () => client.commit(workspace, key, amounts),
    refund: () => client.refund(workspace, key, amounts),
    report: () => client.report(workspace, key, amounts, { final: fields.final, ttlMs }),
    record: () => client.record(workspace, amounts, { key, ...party }),
    release: () => client.release(workspace, key),
    extend: () => client.extend(workspace, key, ttlMs),
    check: () => client.check(workspace, amounts, party),
    lookup: () => client.lookup(workspace, key),
    usage: () => client.usage(workspace, { includeDeleted: fields.include_deleted }),
    put_limit: () => {
      const { per, every, sliding, rollover, soft, alert_at: alertAt } = fields;
      const kind = { per, every, sliding, rollover, soft, alertAt, alertBelow: fields.alert_below };
      return client.putLimit(workspace, name, { limit, period, replace, ...kind });
    },
    override_limit: () => client.overrideLimit(workspace, party, name, limit),
    override_limits: () => client.overrideLimits(workspace, fields.overrides),
    members: () => client.members(workspace, party.subject, fields.cursor, fields.page_size),
    subject_usage: () => client.subjectUsage(workspace, party),
    subjects: () => client.subjects(workspace),
    grant: () => client.grant(workspace, name, fields.amount, key, fields.expires_at),
    grants: () => client.grants(workspace, name),
    take_back: () => client.takeBack(workspace, name, key),
    put_plan: () => client.putPlan(workspace, fields.limits),
    plan: () => client.plan(workspace),
    plans: () => client.plans(),
    apply_plan: () => client.applyPlan(workspace),
    delete_plan: () => client.deletePlan(workspace),
    put_workspace: () =>
      client.putWorkspace(workspace, { plan: fields.plan, suspended: fields.suspended }),
    workspace: () => client.workspace(workspace),
    delete_workspace: () => client.deleteWorkspace(workspace),
    invoice: () =>
      client.invoice(workspace, new Date(fields.ended_from), new Date(fields.ended_before)),
    feed: () => client.feed({ workspace, cursor: fields.cursor }),
    history: () => client.history(workspace, fields.by, fields.group),
    burst: () => burst(client, fields.charges),
    scope: () => scope(client, fields),
  };
  console.log(JSON.stringify(await calls[fields.call]()));
}
