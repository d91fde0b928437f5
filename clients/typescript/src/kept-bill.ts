/**
 * A bill in a spool. It has a scope's totals, and all three clients read its JSON. Any of a scope's
 * bills may be settled by anybody, at any time and in any order. Together they bill the highest
 * totals once.
 */
import { amountOf, beyond, checkedAmounts } from "./amounts.js";
import type { Amounts, Rejected } from "./answers.js";
import { Calls } from "./calls.js";
import type { Resender } from "./resender.js";
import type { Settled } from "./reservation.js";
import { type Details, detailsOf } from "./scope-log.js";
import { KEY_MS, recordKey } from "./tally.js";
import { sumOf } from "./unbilled.js";

export interface KeptBill extends Details {
  workspace: string;
  key: string;
  amounts: Amounts;
  began_at: string;
  unchecked: boolean;
  /** Its work may go on, so settling it must not end its hold. */
  running?: boolean;
}

export async function settleKept(
  resender: Resender,
  text: string,
  hasNoCaller = false,
): Promise<Settled> {
  let bill: KeptBill;
  try {
    bill = parse(text);
  } catch (problem) {
    return { status: "invalid", message: `this is not a bill from a spool: ${problem}`, key: "" };
  }
  return settle(callsFor(resender, bill, hasNoCaller), bill);
}

export function workspaceIn(text: string): string {
  try {
    return `${JSON.parse(text).workspace}`;
  } catch {
    return "";
  }
}

/** A meter without a limit keeps the bill refused, but holds up no other. */
async function settle(calls: Calls, bill: KeptBill): Promise<Settled> {
  const answer = await settleAll(calls, bill);
  const { meter } = answer as Rejected;
  const amounts = meter && amountOf(bill.amounts, meter) > 0 && { ...bill.amounts, [meter]: 0 };
  if (amounts && sumOf(amounts) > 0) {
    await settle(calls, { ...bill, amounts });
  }
  return answer;
}

async function settleAll(calls: Calls, bill: KeptBill): Promise<Settled> {
  const { workspace, key, amounts } = bill;
  if (bill.unchecked) {
    // Its reserve may have made a hold, or may still be on its way.
    const answer = await calls.release(workspace, key);
    if (answer.status !== "conflict") {
      return answer.status === "released" ? record(calls, bill) : answer;
    }
  }
  const answer = await calls.report(
    workspace,
    key,
    amounts,
    bill.running ? { ttlMs: 1 } : { final: true },
  );
  return answer.status === "not_found" || answer.status === "conflict"
    ? record(calls, bill)
    : answer;
}

/** A key that has other totals of the scope passes the rest on to its own record key. */
async function record(calls: Calls, bill: KeptBill): Promise<Settled> {
  for (let { key, amounts } = bill; ; ) {
    const rest = Object.fromEntries(Object.entries(amounts).filter(([, amount]) => amount > 0));
    if (Object.keys(rest).length === 0) {
      return { status: "committed", amounts: rest, key };
    }
    key = await recordKey(key);
    const answer = await calls.record(bill.workspace, rest, { ...detailsOf(bill), key });
    if (!["mismatch", "voided"].includes(answer.status)) {
      return answer;
    }
    const found = await calls.lookup(bill.workspace, key);
    if (found.status !== "found") {
      return found;
    }
    // Only a record has billed this scope's work. Any other call has merely taken the key.
    amounts = beyond(rest, found.committed && !found.hold ? found.amounts : {});
  }
}

/** Until a bill's keys may be forgotten, it needs no time, which any restore would refuse. */
function callsFor(resender: Resender, { began_at }: KeptBill, hasNoCaller: boolean): Calls {
  return new Calls(async (call) => {
    const first_sent_at = Date.now() - Date.parse(began_at) < KEY_MS ? undefined : began_at;
    const bills = call.op === "report" || call.op === "record";
    const body = bills ? { ...call.body, first_sent_at } : call.body;
    const answer = await resender.send({ ...call, body, hasNoCaller });
    return answer.cause ?? answer;
  });
}

function parse(text: string): KeptBill {
  const bill: KeptBill = JSON.parse(text);
  checkedAmounts("amounts", bill.amounts);
  if (typeof bill.key !== "string" || typeof bill.unchecked !== "boolean") {
    throw new TypeError("key must be text, and unchecked true or false");
  }
  if (typeof bill.began_at !== "string" || Number.isNaN(Date.parse(bill.began_at))) {
    throw new TypeError("began_at must be an instant");
  }
  return bill;
}
