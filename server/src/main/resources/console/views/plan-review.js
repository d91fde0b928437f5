/** Says in sentences all that a change of plan does to a workspace. */
import { count } from "../widgets.js";
import { describeLimit } from "./limit-terms.js";

/** @typedef {import("./limit-terms.js").Limit} Limit */
/** @typedef {{name: string, version: number, itemise: boolean, limits: Record<string, Omit<Limit, "name">>}} Plan */
/** @typedef {{plan: string | null, plan_version?: number, anchor?: string, time_zone?: string}} Settings */
/** @typedef {{name: string, key: string, left: number, expires_at: string}} Grant */
/** @typedef {{settings: Settings, limits: Limit[], grants: Grant[], plans: Plan[]}} Before */

/**
 * @param {Before} before
 * @param {Plan} plan
 * @returns {string[]}
 */
export function planEffects({ settings, limits, grants, plans }, plan) {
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
      return now ? changed(now, next, grantsOn(now)) : [`It gains “${next.name}”: ${whole(next)}.`];
    }),
    ...lost.map(
      (limit) =>
        `It loses “${limit.name}”${isKnown ? "" : `, if that came from “${settings.plan}”`}: ${whole(limit)}.${stranded(grantsOn(limit))}`,
    ),
    ...kept.map((limit) => `It keeps “${limit.name}”, which is not from its plan.`),
    ...demandsOnCallers(limits, [...given, ...kept], isKnown),
    ...(last && last.itemise !== plan.itemise
      ? [`That plan ${plan.itemise ? "itemises" : "does not itemise"} usage, unlike its last.`]
      : []),
  ];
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
  /** @param {(keyof Limit)[]} fields */
  const differ = (...fields) => fields.some((field) => now[field] !== next[field]);
  const restarts = differ("meter", "per", "period", "every", "sliding");
  const moves = differ("anchor", "time_zone");
  if (describeLimit(now) === describeLimit(next) && !moves) {
    return now.limit === next.limit
      ? []
      : [`“${now.name}” goes from ${count(now.limit)} to ${count(next.limit)}.`];
  }
  const period = restarts
    ? " Its usage so far does not carry over."
    : moves
      ? " Its periods move, and its usage so far still counts."
      : "";
  const takesCredit =
    !differ("meter") && !next.per && !next.sliding && next.period !== "concurrent";
  const credit = !takesCredit
    ? stranded(grants)
    : period && grants.length > 0
      ? ` Of the ${left(grants)} that its grants have left, credit moves along, and grants for this period alone end.`
      : "";
  return [`“${now.name}” goes from ${whole(now)} to ${whole(next)}.${period}${credit}`];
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
