import { call, openHolds, pathOf } from "../api.js";
import { withoutSpaces } from "../pasted.js";
import { patch } from "../patch.js";
import {
  address,
  addressForm,
  amounts,
  count,
  element,
  instant,
  note,
  table,
  verdict,
} from "../widgets.js";
import { refundButton } from "./changes.js";
import { isDeleted } from "./no-workspace.js";

const MAX_RECORD_KEYS = 32;
const MAX_SKIPPED_RECORD_KEYS = 3;

/** @type {(parameters: URLSearchParams) => import("../widgets.js").View} */
export const keyView = (parameters) => {
  const workspace = parameters.get("workspace");
  const key = parameters.get("key");
  const result = element(
    "div",
    {},
    note("Were we charged twice? Give the workspace and the request's key."),
  );
  async function refresh() {
    if (workspace && key) {
      try {
        patch(result, ...(await describe(workspace, key)));
      } catch (error) {
        patch(result, verdict("Not known: the look-up failed. The key may have been charged."));
        throw error;
      }
    }
  }
  return {
    root: element("section", {}, addressForm("key", parameters, ["workspace", "key"]), result),
    refresh,
  };
};

/**
 * @param {string} workspace
 * @param {string} key
 * @returns {Promise<Node[]>}
 */
async function describe(workspace, key) {
  const path = `${pathOf(workspace)}/grants?key=${encodeURIComponent(key)}`;
  const [found, granted] = await Promise.all([
    call("lookup", { body: { workspace, key }, tolerated: ["not_found", "invalid", "forbidden"] }),
    // Grants are at the workspace's home, which may be down while the key's range is up.
    call(path, { tolerated: ["not_found"] }).catch((failure) => ({ failure })),
  ]);
  if (found.status === "forbidden") {
    return [
      verdict(`This token cannot look keys up: ${found.message}.`),
      element("p", {}, refundButton(workspace, key)),
    ];
  }
  if (found.status === "invalid") {
    return [verdict(`No such key can exist: ${found.message}.`)];
  }
  const grants = await Promise.all(
    (granted.grants ?? []).map((/** @type {any} */ grant) => describeGrant(workspace, key, grant)),
  );
  if (found.status === "found") {
    return [
      verdict(outcome(found, found.hold === "open" ? await heldBy(workspace, key) : undefined)),
      ...refund(workspace, key, found),
      ...(mayHaveLaterWork(found) ? await laterWork(workspace, key) : []),
      ...grants,
      ...(granted.failure ? [note("Grants under this key could not be looked up.")] : []),
      ...evidence(workspace, found),
    ];
  }
  if (granted.failure) {
    throw granted.failure;
  }
  if (grants.length > 0) {
    return grants;
  }
  // A workspace that exists is the one meant, and the name without spaces another customer's.
  const exists = granted.status !== "not_found" || (await isDeleted(workspace));
  const trimmed = {
    workspace: exists ? workspace : withoutSpaces(workspace),
    key: withoutSpaces(key),
  };
  if (trimmed.workspace && trimmed.key && trimmed.workspace + trimmed.key !== workspace + key) {
    return [
      element(
        "p",
        { className: "warning" },
        `“${workspace}” and “${key}” have a space at one end, and match no record. This is the result for `,
        element(
          "a",
          { href: address("key", trimmed) },
          `“${trimmed.workspace}” and “${trimmed.key}”`,
        ),
        ":",
      ),
      ...(await describe(trimmed.workspace, trimmed.key)),
    ];
  }
  return !exists
    ? [
        verdict(`There is no workspace named “${workspace}”.`),
        note("Check its spelling and letter case. This says nothing about the key."),
      ]
    : [
        verdict(`Nothing is recorded under “${key}” in “${workspace}”.`),
        note(
          "Keys are compared exactly, and belong to one workspace. This one was never decided here, or is older than keys are kept (at least 24 hours).",
        ),
        ...(await laterWork(workspace, key)),
      ];
}

/**
 * @param {string} workspace
 * @param {string} key
 * @param {any} found
 */
function refund(workspace, key, { billed, refunded, refunded_at: refundedAt }) {
  if (refunded) {
    return [verdict(`${amounts(refunded)} were refunded at ${instant(refundedAt)}.`)];
  }
  const offer = element("p", {}, refundButton(workspace, key));
  offer.dataset.key = JSON.stringify([workspace, key]);
  return Object.values(billed).some((amount) => amount > 0) ? [offer] : [];
}

/**
 * @param {string} workspace
 * @param {string} key
 * @param {{name: string, amount: number, period_start: string}} grant
 */
async function describeGrant(workspace, key, { name, amount, period_start: start }) {
  const rest = await call(`${pathOf(workspace)}/limits/${name}/grants`).then(
    ({ grants }) => {
      const left = grants.find((/** @type {{key: string}} */ it) => it.key === key)?.left;
      return left
        ? `${count(left)} of it are left.`
        : "Nothing is left of it: it was spent or taken back, or has expired.";
    },
    () => "What is left of it could not be read.",
  );
  return verdict(
    `Granted once: ${count(amount)} added to “${name}”, in the period from ${instant(start)}. ${rest}`,
  );
}

/**
 * A look-up gives only what was reserved, and a report may have made the hold larger.
 * @param {string} workspace
 * @param {string} key
 */
async function heldBy(workspace, key) {
  const holds = await openHolds(workspace).catch(() => null);
  return holds?.items.find((hold) => hold.key === key)?.amounts;
}

/** @param {any} found */
function mayHaveLaterWork({ decision, hold }) {
  return decision !== "allowed" || (hold && hold !== "open");
}

/**
 * A client whose hold ended before its work did records the rest under a chain of keys, each the
 * hash of the one before. It may skip some.
 * @param {string} workspace
 * @param {string} key
 * @returns {Promise<Node[]>}
 */
async function laterWork(workspace, key) {
  // Browsers offer no hash to a page that came over plain HTTP from another machine.
  if (!isSecureContext) {
    return [
      note("Work that ended later is under “record:” and this key's SHA-256 in hexadecimal."),
    ];
  }
  /** @type {Node[]} */
  const shown = [];
  const later = { workspace, key };
  for (let asked = 0, missing = 0; missing <= MAX_SKIPPED_RECORD_KEYS; asked++) {
    later.key = await recordKey(later.key);
    const link = element("a", { href: address("key", later) }, later.key);
    const found =
      asked < MAX_RECORD_KEYS &&
      (await call("lookup", { body: later, tolerated: ["not_found"] }).catch(() => null));
    if (!found) {
      const warning = "Later work may be missing here. The look-up stopped at ";
      return [...shown, element("p", { className: "warning" }, warning, link)];
    }
    if (found.status === "found") {
      missing = 0;
      shown.push(
        verdict(`Work was recorded later. ${outcome(found)}`),
        element("p", {}, "See ", link),
      );
    } else {
      missing++;
    }
  }
  return shown.length > 0 ? shown : [note("No later work is recorded under its “record:” keys.")];
}

/** @param {string} key */
async function recordKey(key) {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(key)));
  return `record:${Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/**
 * @param {any} found
 * @param {import("../api.js").Amounts} [held]
 */
function outcome(found, held) {
  const asked = amounts(found.amounts ?? {});
  switch (found.hold ?? found.decision) {
    case "allowed":
      return `Charged once: ${asked}.${excess(found)}`;
    case "committed":
      return `Charged once: ${amounts(found.billed)}, on a hold of ${asked}.${excess(found)}`;
    case "open":
      return held
        ? `Not charged yet: ${amounts(held)} are held.${soFar(found)}`
        : `Not charged yet: ${asked} were reserved, and the hold may have grown since.${soFar(found)}`;
    case "released":
      return `Not charged under this key: the hold of ${asked} was released.`;
    case "expired":
      return found.committed
        ? `Charged once: ${amounts(found.billed)}, reported after the hold of ${asked} expired.${excess(found)}`
        : `Not charged under this key: the hold of ${asked} expired.`;
    case "denied":
      return `Not charged under this key: ${found.suspended ? "the workspace was suspended" : `${asked} did not fit the limit “${found.limit}”`}.`;
    case "voided":
      return "Not charged under this key: it was closed before any original arrived.";
    default:
      return `Recorded as ${found.hold ?? found.decision}.`;
  }
}

/** @param {{reported?: import("../api.js").Amounts}} found */
function soFar({ reported }) {
  return reported && Object.values(reported).some((amount) => amount > 0)
    ? ` Its work has reported ${amounts(reported)}, which will be charged unless the hold is released.`
    : "";
}

/** @param {any} found */
function excess({ shortfall, limit }) {
  if (!shortfall) {
    return "";
  }
  const passed = limit ? `the limit “${limit}”` : "a limit";
  return Object.keys(shortfall).length === 1
    ? ` That passed ${passed} by ${amounts(shortfall)}.`
    : ` That passed ${passed} and at least one more, by ${amounts(shortfall)}.`;
}

/**
 * @param {string} workspace
 * @param {any} found
 */
function evidence(workspace, found) {
  const { subject, member } = found;
  /** @type {(view: string, parameters: Record<string, string>, text: string) => Node} */
  const link = (view, parameters, text) => element("a", { href: address(view, parameters) }, text);
  return [
    table([found], {
      Decision: (it) => it.decision,
      Workspace: () => link("workspace", { workspace }, workspace),
      ...(subject && { Subject: () => link("subject", { workspace, subject }, subject) }),
      ...(member && { Member: () => link("subject", { workspace, subject, member }, member) }),
      [found.hold ? "Reserved at" : "Decided at"]: (it) => instant(it.decided_at),
      Hold: (it) => it.hold ?? "none",
      ...(found.hold === "open" && { Expires: () => instant(found.expires_at) }),
    }),
    ...(found.hold === "committed"
      ? [
          note(
            "The commit's own time is not kept. It is billed in the period of the reservation, and work that was reported later in the period of its report.",
          ),
        ]
      : []),
    note(
      "A key has one record, however often it is sent. Two charges for one job mean that the caller used two keys: look up the other one.",
    ),
  ];
}
