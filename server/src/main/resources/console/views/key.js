import { call } from "../api.js";
import { addressForm, amounts, element, note, table } from "../widgets.js";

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
      const answer = await call("lookup", { body: { workspace, key }, tolerated: "not_found" });
      result.replaceChildren(
        element("p", { className: "verdict" }, verdict(answer)),
        ...evidence(answer),
      );
    }
  }
  return {
    root: element("section", {}, addressForm("key", parameters, ["workspace", "key"]), result),
    refresh,
  };
};

/** @param {any} answer */
function verdict(answer) {
  switch (answer.hold ?? answer.decision) {
    case "allowed":
      return `Charged once: ${amounts(answer.amounts)}.`;
    case "committed":
      return `Charged once: ${amounts(answer.committed)}, of a hold of ${amounts(answer.amounts)}.`;
    case "open":
      return `Not charged yet: ${amounts(answer.amounts)} are held.`;
    case "released":
      return "Not charged: the hold was released.";
    case "expired":
      return "Not charged: the hold expired.";
    case "denied":
      return "Not charged: the request was denied.";
    case "voided":
      return "Not charged: the key was closed before any original arrived.";
    default:
      return "Nothing is recorded under this key.";
  }
}

/** @param {any} answer */
function evidence(answer) {
  if (answer.status === "not_found") {
    return [
      note(
        "It was never decided in this workspace, or it is older than keys are kept (at least 24 hours).",
      ),
    ];
  }
  return [
    table([answer], {
      Decision: (found) => found.decision,
      "Decided at": (found) => found.decided_at,
      Hold: (found) => found.hold ?? "none",
    }),
    note(
      "A key has one record, however often it is sent. Two charges for one job mean that the caller used two keys: look up the other one.",
    ),
  ];
}
