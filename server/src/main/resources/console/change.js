/** The dialog through which every change is made: fill in, review, confirm. */
import { call, Undecided } from "./api.js";
import { KEY_PREFIX, keysFor } from "./grant-keys.js";
import { forget, markSeen, mayResend, remember, unansweredAt, unseen } from "./unanswered.js";
import { count, element, heading, instant, note, verdict } from "./widgets.js";

/** @typedef {{summary: string, effect: string, method: string, path: string, body?: any, addsUp?: boolean, isAsReviewed?: () => Promise<boolean>, done: (answer: any) => string}} Change */
/** @typedef {{title: string, fields: Record<string, HTMLElement>, review: () => Change}} Draft */
/** @typedef {import("./unanswered.js").Unanswered} Unanswered */

const IN_DOUBT =
  "It is not known whether the change was made. Confirm again to find out; it cannot be made twice.";
const OVERTAKEN = "Somebody else has changed it meanwhile. Close this, and start again.";
const NOT_SENT = "The grant that you have just entered was not sent.";
const MAY_BE_A_COLLEAGUES =
  "If a colleague has just granted the same amount too, this may be that grant. Yours is then still to be entered.";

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
  return `${KEY_PREFIX}${Array.from(words, (word) => word.toString(36)).join("")}`;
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
      dialog.oncancel = (cancel) => cancel.preventDefault();
      try {
        await next?.[1]();
      } catch (error) {
        problem.textContent = /** @type {Error} */ (error).message;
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
    const earlier = unansweredAt(change.path);
    if (!earlier) {
      offer(draft.title, change, [verdict(change.summary), note(change.effect)]);
      return;
    }
    const dismiss = () => {
      forget(earlier);
      review(draft);
    };
    /** @param {string} advice */
    const warning = (advice) => [
      element(
        "p",
        { className: "warning" },
        `First settle this grant of ${instant(new Date(earlier.sentAt).toISOString())}, whose answer was not seen:`,
      ),
      verdict(earlier.summary),
      note(advice),
      element(
        "p",
        {},
        element(
          "button",
          { type: "button", onclick: (event) => event.detail < 2 && dismiss() },
          "Forget it",
        ),
      ),
    ];
    if (mayResend(earlier)) {
      offer(draft.title, { ...change, body: earlier.body }, warning(IN_DOUBT), earlier);
    } else {
      const advice = `It is too old to send again. Look for “${earlier.body.key}” among the grants.`;
      show([heading(draft.title), ...warning(advice)], close());
    }
  }

  /**
   * @param {string} title
   * @param {Change} change
   * @param {Node[]} question
   * @param {Unanswered} [earlier] if it has been sent before
   */
  function offer(title, change, question, earlier) {
    const { summary, path, body, addsUp } = change;
    const kept = addsUp ? (earlier ?? { summary, path, body, sentAt: Date.now() }) : undefined;
    const send = sender(change, Boolean(earlier), kept);
    const leave = close();
    let mayRepeatAnother = addsUp;
    /** @returns {Promise<void>} */
    const confirm = async () => {
      leave.textContent = "Close";
      if (mayRepeatAnother) {
        const { made, next } = await keysFor(path, body.amount);
        const twins = made.includes(body.key) ? [] : unseen(path, made);
        if (twins.length > 0) {
          show([heading(title), ...twinWarning(twins, body.amount, earlier)], leave, [
            "Grant it again",
            () => {
              markSeen(path, twins);
              return confirm();
            },
          ]);
          return;
        }
        // Not sooner, since a colleague may take that key while the worker thinks.
        body.key ||= next;
        mayRepeatAnother = false;
      }
      const answer = await send();
      if (kept && dialog.open) {
        forget(kept);
        markSeen(path, [body.key]);
      }
      const mayBeAnothers = addsUp && answer.replayed && body.key.startsWith(KEY_PREFIX);
      const notes = [
        ...(mayBeAnothers ? [MAY_BE_A_COLLEAGUES] : []),
        ...(earlier ? [NOT_SENT] : []),
      ];
      show(
        [heading(title), verdict(change.done(answer)), ...notes.map((text) => note(text))],
        close("Close"),
      );
    };
    show([heading(title), ...question], leave, ["Confirm", confirm]);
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
 * @param {string[]} keys
 * @param {number} amount
 * @param {Unanswered} [earlier] the grant that is being settled
 */
function twinWarning(keys, amount, earlier) {
  const own = earlier
    ? "Your earlier grant was not sent again. If it is the same one, enter your new grant and choose “Forget it”."
    : "Your grant has not been sent.";
  return [
    element("p", { className: "warning" }, `A console has already granted ${count(amount)}.`),
    note(
      `That was in another browser or at another address, under the key “${keys.at(-1)}”. ${own}`,
    ),
  ];
}

/**
 * Every try has the same key, so the change is made at most once.
 * @param {Change} change
 * @param {boolean} inDoubt whether an earlier try may have been made
 * @param {Unanswered} [kept] what to remember of it meanwhile
 */
function sender({ method, path, body, isAsReviewed }, inDoubt, kept) {
  const headers = method === "PUT" ? { "idempotency-key": newKey() } : undefined;
  let mayBeMade = inDoubt;
  return async () => {
    if (!mayBeMade && isAsReviewed && !(await isAsReviewed())) {
      throw new Error(`Nothing was changed. ${OVERTAKEN}`);
    }
    if (kept) {
      remember(kept);
    }
    const answer = await call(path, {
      method,
      body,
      headers,
      tolerated: ["forbidden", "conflict"],
    }).catch((error) => {
      if (error instanceof Undecided) {
        mayBeMade = true;
        throw new Error(IN_DOUBT);
      }
      return { ok: false, message: error.message };
    });
    if (answer.ok) {
      return answer;
    }
    if (kept && !mayBeMade) {
      forget(kept);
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
  if (status !== "conflict") {
    return message;
  }
  return body?.if_version !== undefined && message.includes("version")
    ? OVERTAKEN
    : `It was refused: ${message}.`;
}
