/** The changes that the console can make. Each gives its button. */
import { call, pathOf } from "../api.js";
import { amountField, amountIn, changeButton } from "../change.js";
import { withoutSpaces } from "../pasted.js";
import { amounts, count, element, instant } from "../widgets.js";
import { describeLimit } from "./limit-terms.js";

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

/**
 * @param {import("./limit-terms.js").Limit[]} limits
 * @param {{limits: Record<string, {limit: number}>}} [plan] unless the token may not read it
 */
function newSizes(limits, plan) {
  if (!plan) {
    return "A size that was set by hand is replaced too.";
  }
  return limits
    .filter(
      ({ name, limit }) => Object.hasOwn(plan.limits, name) && plan.limits[name].limit !== limit,
    )
    .map(
      ({ name, limit }) =>
        `“${name}” goes from ${count(limit)} to ${count(plan.limits[name].limit)}.`,
    )
    .join(" ");
}

/** @param {string} workspace */
export function planButton(workspace) {
  const path = pathOf(workspace);
  return changeButton("Change plan…", "Change plan", async () => {
    // A token for one workspace may change its plan, but may not list the plans.
    const [settings, { limits }, { plans }] = await Promise.all([
      call(path),
      call(`${path}/limits`),
      call("plans", { tolerated: ["forbidden"] }),
    ]);
    if (plans?.length === 0) {
      throw new Error("The cluster has no plans. Make one with “tallyhall plans”.");
    }
    const choice = plans
      ? element(
          "select",
          { required: true },
          ...plans.map((/** @type {{name: string}} */ { name }) => element("option", {}, name)),
        )
      : element("input", { required: true });
    choice.value = settings.plan ?? "";
    /** @param {{name: string, version: number, limits: any}[]} [all] */
    const chosenOf = (all) => all?.find(({ name }) => name === choice.value);
    /** @param {number} [version] */
    const isReviewed = (version) => !plans || version === chosenOf(plans)?.version;
    return {
      title: "Change the plan",
      fields: { Plan: choice },
      review: () => ({
        summary: `Move “${workspace}” from ${settings.plan ? `“${settings.plan}”` : "no plan"} to “${choice.value}”?`,
        effect: `It gets that plan's limits at once, and loses the other limits of its last plan. ${newSizes(
          limits,
          chosenOf(plans),
        )}${settings.pending?.plan ? ` The change to “${settings.pending.plan}” that waits is cancelled.` : ""}`,
        method: "PUT",
        path,
        body: { plan: choice.value, if_version: settings.version },
        // The request can name only the workspace's version, and not the plan's.
        isAsReviewed: async () =>
          !plans || isReviewed(chosenOf((await call("plans")).plans)?.version),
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
    const key = element("input", { placeholder: "Optional" });
    const review = () => {
      if (amountIn(amount) === 0) {
        throw new Error("A grant must be at least 1.");
      }
      const expiry = lasts.value === "day" ? `${day.value}T00:00:00Z` : lasts.value;
      return {
        summary: `Add ${count(amountIn(amount))} to “${name}” of “${workspace}”?`,
        effect: expiry
          ? `What is unspent moves on into later periods, and ${expiry === "never" ? "never expires" : `expires at ${instant(expiry)}`}.`
          : "What is unspent ends with this period.",
        method: "POST",
        path: `${pathOf(workspace)}/limits/${name}/grants`,
        addsUp: true,
        body: {
          key: withoutSpaces(key.value),
          amount: amountIn(amount),
          ...(expiry && { expires_at: expiry }),
        },
        done: (/** @type {any} */ answer) =>
          `${answer.replayed ? "This key has already granted" : "Granted"} ${count(answer.amount)}.`,
      };
    };
    return {
      title: `Grant to “${name}”`,
      fields: {
        Amount: amount,
        Lasts: lasts,
        "Day, in UTC": day,
        "Key, such as a payment's id": key,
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
  return changeButton("Take back…", `Take back ${key}`, async () => ({
    title: "Take a grant back",
    fields: {},
    review: () => ({
      summary: `Take back what is left of “${key}” from “${name}” of “${workspace}”?`,
      effect: "Open holds stay good. This key cannot grant again.",
      method: "DELETE",
      path: `${pathOf(workspace)}/limits/${name}/grants/-?${new URLSearchParams({ key })}`,
      done: (answer) => `Took back ${count(answer.amount)}.`,
    }),
  }));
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
