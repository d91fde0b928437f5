/** Says in sentences all that a change of plan does to a workspace. */
import { count } from "../widgets.js";
import { describeLimit } from "./limit-terms.js";

/** @typedef {import("./limit-terms.js").Limit} Limit */
/** @typedef {{name: string, version: number, itemise: boolean, limits: Record<string, Omit<Limit, "name">>}} Plan */
/** @typedef {{plan: string | null, plan_version?: number, itemise: boolean, anchor?: string, time_zone?: string}} Settings */
/** @typedef {{name: string, key: string, left: number, expires_at: string}} Grant */
/** @typedef {{settings: Settings, limits: Limit[], grants: Grant[], plans: Plan[], replaced: string[]}} Before */

/**
 * @param {Before} before
 * @param {Plan} plan
 * @returns {string[]}
 */
export function planEffects({ settings, limits, grants, plans, replaced }, plan) {
  const given = Object.entries(plan.limits).map(([name, terms]) =>
    withCalendar({ ...terms, name }, settings),
  );
  const others = limits.filter(({ name }) => !Object.hasOwn(plan.limits, name));
  // A plan keeps only its newest version, so an older one's limits are not known.
  const last = plans.find(
    (it) => it.name === settings.plan && it.version === settings.plan_version,
  );
  const isKnown = Boolean(last || !settings.plan);
  const lost = others.filter(({ name }) => !isKnown || (last && Object.hasOwn(last.limits, name)));
  const kept = others.filter((limit) => !lost.includes(limit));
  /** @param {Limit} limit */
  const grantsOn = (limit) => grants.filter(({ name }) => name === limit.name);
  return [
    ...given.flatMap((next) => {
      const now = limits.find(({ name }) => name === next.name);
      const mayReturn = replaced.includes(next.name) && !(now && isSameLimit(now, next));
      return [
        ...(now ? changed(now, next, grantsOn(now)) : [`It gains “${next.name}”: ${whole(next)}.`]),
        ...(mayReturn ? [returning(next)] : []),
      ];
    }),
    ...lost.map(
      (limit) =>
        `It loses “${limit.name}”${isKnown ? "" : `, if that came from “${settings.plan}”`}: ${whole(limit)}.${stranded(grantsOn(limit))}${overridesEnd(limit)}`,
    ),
    ...kept.map((limit) => `It keeps “${limit.name}”, which is not from its plan.`),
    ...demandsOnCallers(limits, [...given, ...kept], isKnown),
    ...itemising(settings, last, plan),
  ];
}

/**
 * A workspace's own setting outranks its plan's, and a read shows only which is in force.
 * @param {Settings} settings
 * @param {Plan | undefined} last
 * @param {Plan} plan
 */
function itemising({ itemise, plan: name }, last, plan) {
  const isItsOwn = last ? last.itemise !== itemise : !name && itemise;
  return itemise === plan.itemise || isItsOwn
    ? []
    : [
        `Its usage will ${plan.itemise ? "" : "no longer "}be itemised, unless the workspace has a setting of its own.`,
      ];
}

/** @param {Limit} limit */
function returning({ name }) {
  return `It has had another limit named “${name}” in this period. If that is the same one, it goes on with the usage and the grants that it had.`;
}

/** @param {Limit} limit */
function overridesEnd({ per }) {
  return per ? ` Every ${per}'s override of it ends.` : "";
}

/**
 * @param {Limit} now
 * @param {Limit} next
 */
function isSameLimit(now, next) {
  return !restarts(now, next) && !differ(now, next, "anchor", "time_zone", "soft");
}

/**
 * @param {Limit} now
 * @param {Limit} next
 */
function restarts(now, next) {
  return differ(now, next, "meter", "per", "period", "every", "sliding");
}

/**
 * @param {Limit} now
 * @param {Limit} next
 * @param {(keyof Limit)[]} fields
 */
function differ(now, next, ...fields) {
  return fields.some((field) => now[field] !== next[field]);
}

/**
 * A workspace's own anchor and zone outrank its plan's.
 * @param {Limit} limit
 * @param {Settings} settings
 * @returns {Limit}
 */
function withCalendar(limit, { anchor = limit.anchor, time_zone = limit.time_zone }) {
  return hasPeriods(limit) ? { ...limit, anchor, time_zone } : limit;
}

/** @param {Limit} limit */
function hasPeriods({ period, sliding }) {
  return !sliding && period !== "lifetime" && period !== "concurrent";
}

/** @param {Limit} limit */
function whole(limit) {
  return `${count(limit.limit)} ${describeLimit(limit)}`;
}

/**
 * @param {Limit} now
 * @param {Limit} next
 * @param {Grant[]} grants
 */
function changed(now, next, grants) {
  const moves = differ(now, next, "anchor", "time_zone");
  if (describeLimit(now) === describeLimit(next) && !moves) {
    return now.limit === next.limit
      ? []
      : [`“${now.name}” goes from ${count(now.limit)} to ${count(next.limit)}.`];
  }
  const period = restarts(now, next)
    ? ` Its usage so far does not carry over.${overridesEnd(now)}`
    : moves
      ? " Its periods move, and its usage so far still counts."
      : "";
  const takesCredit =
    !differ(now, next, "meter") && !next.per && !next.sliding && next.period !== "concurrent";
  const credit = !takesCredit
    ? stranded(grants)
    : period && grants.length > 0
      ? ` Of the ${left(grants)} that its grants have left, credit moves along, and grants for this period alone end.`
      : "";
  const softness =
    !period && differ(now, next, "soft") ? " What it has used comes off this period's size." : "";
  return [`“${now.name}” goes from ${whole(now)} to ${whole(next)}.${period}${softness}${credit}`];
}

/** @param {Grant[]} grants */
function stranded(grants) {
  return grants.length > 0 ? ` The ${left(grants)} left of its grants can then not be spent.` : "";
}

/** @param {Grant[]} grants */
function left(grants) {
  return count(grants.reduce((sum, grant) => sum + BigInt(grant.left), 0n));
}

/**
 * What the customer's programs must do differently, meter by meter.
 * @param {Limit[]} now
 * @param {Limit[]} next
 * @param {boolean} isKnown whether the limits that `next` lacks surely go
 */
function demandsOnCallers(now, next, isKnown) {
  return [...new Set([...now, ...next].map(({ meter }) => meter))].flatMap((meter) => {
    /** @param {(limit: Limit) => unknown} test */
    const gains = (test) =>
      next.some((it) => it.meter === meter && test(it)) &&
      !now.some((it) => it.meter === meter && test(it));
    if (!next.some((it) => it.meter === meter)) {
      return [`Calls for “${meter}” ${isKnown ? "will" : "may"} be refused, for want of a limit.`];
    }
    const party = gains((it) => it.per === "member")
      ? "a subject and a member"
      : gains((it) => it.per) && "a subject";
    return [
      ...(party ? [`Calls for “${meter}” will be refused unless they name ${party}.`] : []),
      ...(gains((it) => it.period === "concurrent")
        ? [`“${meter}” can then only be reserved, and not charged.`]
        : []),
    ];
  });
}
