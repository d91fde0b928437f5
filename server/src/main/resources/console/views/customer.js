/** The top of a workspace's page: its plan, limits and grants. */

import { address, element, heading, instant, note, paged, remark, table } from "../widgets.js";
import { grantButton, planButton, resizeButton, takeBackButton } from "./changes.js";
import { grantsOf } from "./grants.js";
import { describeLimit, takesGrants } from "./limit-terms.js";
import { describePending } from "./pending.js";
import { pastUsageTable, usageTable } from "./usage.js";

/** @typedef {import("./limit-terms.js").Limit} Limit */
/** @typedef {import("./pending.js").Pending} Pending */
/** @typedef {{plan: string | null, suspended: boolean, itemise: boolean, pending?: Pending}} Settings */

/**
 * @param {string} workspace
 * @param {Settings} settings
 * @param {Limit[]} limits
 * @param {import("./usage.js").Usage[]} usage
 */
export function customer(workspace, settings, limits, usage) {
  /** @param {Limit} limit */
  const buttons = (limit) =>
    element(
      "div",
      { className: "buttons" },
      resizeButton(workspace, limit.name),
      ...(takesGrants(limit) ? [grantButton(workspace, limit.name)] : []),
    );
  const removed = usage.filter((row) => row.deleted);
  const ofSubjects = limits.filter(({ per }) => per);
  const subjects = [
    heading("Limits for each subject or member"),
    table(ofSubjects, {
      Limit: (limit) => remark(limit.name, describeLimit(limit)),
      Size: (limit) => limit.limit,
      "": buttons,
    }),
  ];
  const link = element("a", { href: address("subject", { workspace }) }, "Usage by subject");
  return [
    element(
      "div",
      { className: "buttons" },
      element("b", {}, settings.plan ? `On the plan “${settings.plan}”` : "On no plan"),
      planButton(workspace),
    ),
    ...warnings(settings),
    heading("Usage"),
    usageTable(
      usage.filter((row) => !row.deleted),
      limits,
      { buttons },
    ),
    ...(removed.length > 0
      ? [heading("Limits that were removed or replaced"), pastUsageTable(removed)]
      : []),
    ...(ofSubjects.length > 0 ? subjects : []),
    ...(ofSubjects.length > 0 || settings.itemise ? [element("p", {}, link)] : []),
    ...(settings.itemise
      ? []
      : [note("Usage is plotted over time once the workspace or its plan has “itemise”.")]),
  ];
}

/** @param {Settings} settings */
export function warnings({ suspended, pending }) {
  const texts = suspended ? ["Suspended: new charges and reservations are denied."] : [];
  if (pending) {
    const change = describePending(pending);
    texts.push(
      pending.refused
        ? `${change} was refused at ${instant(pending.from)}: ${pending.refused}.`
        : `${change} waits for ${instant(pending.from)}.`,
    );
  }
  return texts.map((text) => element("p", { className: "warning" }, text));
}

/** @param {string} workspace */
export function grantList(workspace) {
  /** @typedef {import("./grants.js").Grant} Grant */
  const live = paged(
    (/** @type {Grant[]} */ grants) =>
      table(grants, {
        Grant: ({ key, name }) => remark(key, `on ${name}`),
        Amount: (grant) => grant.amount,
        Left: (grant) => grant.left,
        Expires: (grant) => instant(grant.expires_at),
        "": ({ name, key }) => (key === "rollover" ? "" : takeBackButton(workspace, name, key)),
      }),
    "grants",
  );
  const lapsed = paged(
    (/** @type {Grant[]} */ expired) =>
      table(expired, {
        Credit: ({ key, name }) => remark(key, `on ${name}`),
        Amount: (credit) => credit.amount,
        Unspent: (credit) => credit.left,
        Expired: (credit) => instant(credit.expires_at),
      }),
    "expired",
  );
  const gone = note(
    "A grant leaves this list once it is spent or has expired, and its key can still be looked up.",
  );
  const ofLive = element("div", { hidden: true }, heading("Grants and credit"), live.root, gone);
  const ofLapsed = element("div", { hidden: true }, heading("Expired unspent"), lapsed.root);
  return {
    root: element("div", {}, ofLive, ofLapsed),
    /** @param {Limit[]} limits */
    async refresh(limits) {
      const { grants, expired } = await grantsOf(workspace, limits);
      live.show(grants);
      lapsed.show(expired);
      ofLive.hidden = grants.length === 0;
      ofLapsed.hidden = expired.length === 0;
    },
  };
}
