/** The dialog through which every change is made: fill in, review, confirm. */
import { call, Undecided } from "./api.js";
import { element, heading, note, verdict } from "./widgets.js";

/** @typedef {{summary: string, effect: string, details?: string[], method: string, path: string, body?: any, guard?: object, isAsReviewed?: () => Promise<boolean>, done: (answer: any) => string}} Change */
/** @typedef {{title: string, fields: Record<string, HTMLElement>, review: () => Change}} Draft */

const IN_DOUBT =
  "It is not known whether the change was made. Confirm again to find out; it cannot be made twice.";
const OVERTAKEN = "Somebody else has changed it meanwhile. Close this, and start again.";
const SLOW_MS = 1_000;

// A dialog is for the customer whose page it was opened on.
addEventListener("hashchange", () => document.querySelector("dialog")?.close());

/**
 * A refresh keeps the first button that it drew, so `prepare` must read whatever may have changed.
 * @param {string} text
 * @param {string} label tells it from the other buttons with that text
 * @param {() => Promise<Draft>} prepare
 */
export function changeButton(text, label, prepare) {
  return element(
    "button",
    { type: "button", className: "change", ariaLabel: label, onclick: () => open(prepare) },
    text,
  );
}

/** @param {number | string} value */
export function amountField(value) {
  return element("input", { value: String(value), inputMode: "numeric", required: true });
}

/**
 * Commas may only part thousands, so that "1,5" is never taken for 15.
 * @param {HTMLInputElement} field
 */
export function amountIn(field) {
  const text = field.value.trim();
  const amount = Number(text.replaceAll(",", ""));
  if (!/^(\d+|[1-9]\d{0,2}(,\d{3})+)$/.test(text) || !Number.isSafeInteger(amount)) {
    throw new Error(`“${text}” is not a whole number from 0 to 2^53 - 1.`);
  }
  return amount;
}

function newKey() {
  const words = crypto.getRandomValues(new BigUint64Array(2));
  return `console-${Array.from(words, (word) => word.toString(36)).join("")}`;
}

/** @param {() => Promise<Draft>} prepare */
async function open(prepare) {
  const dialog = element("dialog", { onclose: () => dialog.remove() });
  const problem = element("p", { className: "denied", role: "status" });
  const close = (text = "Cancel") =>
    element("button", { type: "button", onclick: () => dialog.close() }, text);

  /**
   * @param {Node[]} content
   * @param {HTMLButtonElement} leave
   * @param {[string, () => unknown]} [next] what the main button says and does
   */
  function show(content, leave, next) {
    const main = element("button", { type: "submit", className: "main" }, next?.[0] ?? "");
    // The second half of a double click must not confirm what the first half has brought up.
    main.onclick = (event) => event.detail < 2;
    /** @param {Event} event */
    async function onsubmit(event) {
      event.preventDefault();
      problem.textContent = "";
      main.disabled = leave.disabled = true;
      const slow = setTimeout(() => problem.replaceChildren("Waiting for the node…"), SLOW_MS);
      dialog.oncancel = (cancel) => cancel.preventDefault();
      try {
        await next?.[1]();
        problem.textContent = "";
      } catch (error) {
        problem.textContent = /** @type {Error} */ (error).message;
      }
      clearTimeout(slow);
      // Back, or a second Escape, closes it whatever it says, and the outcome must still be seen.
      if (!dialog.open) {
        document.body.append(dialog);
        dialog.showModal();
      }
      dialog.oncancel = null;
      main.disabled = leave.disabled = false;
    }
    const buttons = element("div", { className: "buttons" }, leave, ...(next ? [main] : []));
    dialog.replaceChildren(element("form", { onsubmit }, ...content, problem, buttons));
    /** @type {HTMLElement} */ (dialog.querySelector("input, select") ?? leave).focus();
  }

  /** @param {Draft} draft */
  function review(draft) {
    const change = draft.review();
    const send = sender(change);
    const leave = close();
    const confirm = async () => {
      leave.textContent = "Close";
      show([heading(draft.title), verdict(change.done(await send()))], close("Close"));
    };
    const details = (change.details ?? []).map((text) => element("li", {}, text));
    show(
      [
        heading(draft.title),
        verdict(change.summary),
        note(change.effect),
        ...(details.length > 0 ? [element("ul", {}, ...details)] : []),
      ],
      leave,
      ["Confirm", confirm],
    );
  }

  document.body.append(dialog);
  dialog.showModal();
  show([note("Loading…")], close());
  try {
    const draft = await prepare();
    const fields = Object.entries(draft.fields).map(([text, field]) =>
      element("label", {}, text, field),
    );
    if (fields.length === 0) {
      review(draft);
    } else {
      show([heading(draft.title), ...fields], close(), ["Review", () => review(draft)]);
    }
  } catch (error) {
    problem.textContent = /** @type {Error} */ (error).message;
    show([], close("Close"));
  }
}

/**
 * Every try has the same key, so the change is made at most once. A node of 0.8.0 refuses the
 * fields of `guard` as invalid, which changes nothing.
 * @param {Change} change
 */
function sender({ method, path, body, guard, isAsReviewed }) {
  const headers = method === "PUT" ? { "idempotency-key": newKey() } : undefined;
  let mayBeMade = false;
  /** @param {object} [sent] */
  const send = (sent) =>
    call(path, {
      method,
      body: sent,
      headers,
      tolerated: ["forbidden", "conflict", "mismatch", "invalid"],
    }).catch((error) => {
      if (error instanceof Undecided) {
        mayBeMade = true;
        throw new Error(IN_DOUBT);
      }
      return { ok: false, message: error.message };
    });
  return async () => {
    if (!mayBeMade && isAsReviewed && !(await isAsReviewed())) {
      throw new Error(`Nothing was changed. ${OVERTAKEN}`);
    }
    let answer = await send(guard ? { ...body, ...guard } : body);
    if (guard && answer.status === "invalid") {
      answer = await send(body);
    }
    if (answer.ok) {
      return answer;
    }
    throw new Error(
      `${mayBeMade ? "The earlier try may have been made." : "Nothing was changed."} ${reason(answer, body)}`,
    );
  };
}

/**
 * @param {{status?: string, message: string}} refusal
 * @param {{if_version?: number}} [body]
 */
function reason({ status, message }, body) {
  if (status === "forbidden") {
    return "This needs a token with the scope “billing” for this workspace.";
  }
  if (status === "mismatch") {
    return `That id or key has been used with other terms: ${message}.`;
  }
  if (status !== "conflict") {
    return message;
  }
  return body?.if_version !== undefined && message.includes("version")
    ? OVERTAKEN
    : `It was refused: ${message}.`;
}
