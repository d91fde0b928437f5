/** The changes that the console can make. Each gives its button. */
import { call, pathOf } from "../api.js";
import { amountField, amountIn, changeButton } from "../change.js";
import { withoutControls, withoutSpaces } from "../pasted.js";
import { amounts, count, element, instant } from "../widgets.js";
import { grantsOf } from "./grants.js";
import { describeLimit } from "./limit-terms.js";
import { describePending } from "./pending.js";
import { planEffects } from "./plan-review.js";

const UNSEEN_PLAN =
  "This token cannot read plans, so the new limits cannot be shown. They replace those of the last plan, and sizes that were set by hand. A lost limit's grants can then not be spent, and calls may need a subject.";

/**
 * @param {string} workspace
 * @param {string} name
 */
export function resizeButton(workspace, name) {
  const path = `${pathOf(workspace)}/limits/${name}`;
  return changeButton("Change…", `Change the limit ${name}`, async () => {
    const { ok: _ok, status: _status, name: _name, version, ...terms } = await call(path);
    const size = amountField(terms.limit);
    return {
      title: `Change the limit “${name}”`,
      fields: { [`Size, in ${describeLimit(terms)}`]: size },
      review: () => ({
        summary: `Change “${name}” of “${workspace}” from ${count(terms.limit)} to ${count(amountIn(size))}?`,
        effect:
          "This binds at once. What is used or held stays so. If the limit comes from a plan, the next change or apply of that plan replaces it.",
        method: "PUT",
        path,
        body: { ...terms, limit: amountIn(size), if_version: version },
        done: (answer) => `The limit “${name}” is now ${count(answer.limit)}.`,
      }),
    };
  });
}

/** @param {{name: string, version: number}} limit */
const versionByName = ({ name, version }) => [name, version];

/** @param {string} workspace */
export function planButton(workspace) {
  const path = pathOf(workspace);
  return changeButton("Change plan…", "Change plan", async () => {
    // A token for one workspace may change its plan, but may not list the plans.
    const [settings, { limits }, { usage }, { plans }] = await Promise.all([
      call(path),
      call(`${path}/limits`),
      call(`${path}/usage?include_deleted=true`),
      call("plans", { tolerated: ["forbidden"] }),
    ]);
    if (plans?.length === 0) {
      throw new Error("The cluster has no plans. Make one with “tallyhall plans”.");
    }
    const { grants } = await grantsOf(workspace, limits);
    const replaced = usage
      .filter((/** @type {import("./usage.js").Usage} */ row) => row.deleted)
      .map((/** @type {import("./usage.js").Usage} */ row) => row.name);
    const before = { settings, limits, plans, grants, replaced };
    const choice = plans
      ? element(
          "select",
          { required: true },
          ...plans.map((/** @type {{name: string}} */ { name }) => element("option", {}, name)),
        )
      : element("input", { required: true });
    choice.value = settings.plan ?? "";
    /** @param {import("./plan-review.js").Plan[]} [all] */
    const chosenOf = (all) => all?.find(({ name }) => name === choice.value);
    /** @param {number} [version] */
    const isReviewed = (version) => !plans || version === chosenOf(plans)?.version;
    const details = () => {
      const plan = chosenOf(plans);
      const effects = plan ? planEffects(before, plan) : [UNSEEN_PLAN];
      return [
        ...(effects.length > 0 ? effects : ["Its limits stay as they are."]),
        ...(settings.pending?.plan
          ? [`${describePending(settings.pending)} waits, and all of it is cancelled.`]
          : []),
      ];
    };
    return {
      title: "Change the plan",
      fields: { Plan: choice },
      review: () => ({
        summary: `Move “${workspace}” from ${settings.plan ? `“${settings.plan}”` : "no plan"} to “${choice.value}”?`,
        effect: "This binds at once.",
        details: details(),
        method: "PUT",
        path,
        body: { plan: choice.value, if_version: settings.version },
        guard: { if_limits: Object.fromEntries(limits.map(versionByName)) },
        // The request cannot name the plan's version, nor its guard during an upgrade from 0.8.0.
        isAsReviewed: async () =>
          JSON.stringify((await call(`${path}/limits`)).limits) === JSON.stringify(limits) &&
          (!plans || isReviewed(chosenOf((await call("plans")).plans)?.version)),
        done: (answer) =>
          `“${workspace}” is now on the plan “${answer.plan}”.${isReviewed(answer.plan_version) ? "" : " The plan was edited at that moment, so check its sizes."}`,
      }),
    };
  });
}

/**
 * @param {string} workspace
 * @param {string} name
 */
export function grantButton(workspace, name) {
  return changeButton("Grant…", `Grant to ${name}`, async () => {
    const amount = amountField("");
    const day = element("input", { type: "date", required: true, disabled: true });
    const lasts = element(
      "select",
      { onchange: () => day.toggleAttribute("disabled", lasts.value !== "day") },
      element("option", { value: "" }, "For this period"),
      element("option", { value: "never" }, "Until it is spent"),
      element("option", { value: "day" }, "Until a day begins"),
    );
    // Only the worker knows whether two equal grants are one top-up or two.
    const id = element("input", { required: true, autocomplete: "off" });
    const review = () => {
      if (amountIn(amount) === 0) {
        throw new Error("A grant must be at least 1.");
      }
      const key = withoutSpaces(withoutControls(id.value));
      if (!key) {
        throw new Error("A grant needs the id of its payment or ticket.");
      }
      const expiry = lasts.value === "day" ? `${day.value}T00:00:00Z` : lasts.value;
      return {
        summary: `Add ${count(amountIn(amount))} to “${name}” of “${workspace}”?`,
        effect: `${
          expiry
            ? `What is unspent moves on into later periods, and ${expiry === "never" ? "never expires" : `expires at ${instant(expiry)}`}.`
            : "What is unspent ends with this period."
        } The id “${key}” grants once on this limit, even if it is entered again.`,
        method: "POST",
        path: `${pathOf(workspace)}/limits/${name}/grants`,
        body: {
          key,
          amount: amountIn(amount),
          ...(expiry && { expires_at: expiry }),
        },
        done: (/** @type {any} */ answer) =>
          answer.replayed
            ? `The id “${key}” has already granted ${count(answer.amount)}. It was not granted again.`
            : `Granted ${count(answer.amount)}.`,
      };
    };
    return {
      title: `Grant to “${name}”`,
      fields: {
        Amount: amount,
        Lasts: lasts,
        "Day, in UTC": day,
        "Id of the payment or ticket": id,
      },
      review,
    };
  });
}

/**
 * @param {string} workspace
 * @param {string} name
 * @param {string} key
 */
export function takeBackButton(workspace, name, key) {
  const path = `${pathOf(workspace)}/limits/${name}/grants`;
  return changeButton("Take back…", `Take back ${key}`, async () => {
    /** @type {{grants: import("./grants.js").Grant[]}} */
    const { grants } = await call(path);
    // What open holds may still spend counts as left, but not as taken back.
    const { left = 0, expires_at: endsAt } = grants.find((grant) => grant.key === key) ?? {};
    /** @param {number} amount */
    const inPart = (amount) =>
      endsAt && Date.parse(endsAt) <= Date.now()
        ? `Took back ${count(amount)}. The grant expired at ${instant(endsAt)}.`
        : `The grant is taken back. Open holds have ${count(left - amount)} of it, or have just spent that. The customer keeps only what they spend.`;
    return {
      title: "Take a grant back",
      fields: {},
      review: () => ({
        summary: `Take back the ${count(left)} left of “${key}” from “${name}” of “${workspace}”?`,
        effect:
          "Open holds stay good, and whatever they do not spend of it is taken back when they end. This id cannot grant again.",
        method: "DELETE",
        path: `${path}/-?${new URLSearchParams({ key })}`,
        done: ({ amount }) => (amount < left ? inPart(amount) : `Took back ${count(amount)}.`),
      }),
    };
  });
}

/**
 * @param {string} workspace
 * @param {string} key
 */
export function refundButton(workspace, key) {
  return changeButton("Refund…", "Refund", async () => {
    // A token that may only bill cannot see the amounts, and so can only refund all.
    const { billed = {} } = await call("lookup", {
      body: { workspace, key },
      tolerated: ["forbidden"],
    });
    const fields = Object.entries(billed).map(
      ([meter, amount]) => /** @type {const} */ ([meter, amountField(amount)]),
    );
    const review = () => {
      const asked =
        fields.length > 0
          ? Object.fromEntries(fields.map(([meter, field]) => [meter, amountIn(field)]))
          : undefined;
      return {
        summary: `Refund ${asked ? amounts(asked) : "all the work"} of “${key}” to “${workspace}”?`,
        effect:
          "This comes off the current period's invoice. A key has one refund, which cannot be undone.",
        method: "POST",
        path: "refund",
        body: { workspace, key, amounts: asked },
        done: (/** @type {any} */ answer) =>
          `${answer.replayed ? "This key has already been refunded" : "Refunded"} ${amounts(answer.amounts)}.`,
      };
    };
    return { title: "Refund a key", fields: Object.fromEntries(fields), review };
  });
}
