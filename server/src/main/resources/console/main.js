/** Shows the view that the URL names, refreshes it, and warns when it is stale. */
import { mayChange, useToken } from "./api.js";
import { withoutControls } from "./pasted.js";
import { keyView } from "./views/key.js";
import { keyspaceView } from "./views/keyspace.js";
import { nodesView } from "./views/nodes.js";
import { subjectView } from "./views/subject.js";
import { workspaceView } from "./views/workspace.js";
import { clock } from "./widgets.js";

const VIEWS = new Map([
  ["nodes", nodesView],
  ["keyspace", keyspaceView],
  ["workspace", workspaceView],
  ["subject", subjectView],
  ["key", keyView],
]);
const MIN_PAUSE_MS = 1_000;
const MAX_PAUSE_MS = 5_000;
const OVERDUE_MS = 3_000;
const problem = /** @type {HTMLElement} */ (document.getElementById("problem"));
const token = /** @type {HTMLInputElement} */ (document.getElementById("token"));

async function show() {
  const [name = "", query] = (location.hash.slice(1) || "nodes").split("?");
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#${name}` ? "page" : null;
  }
  const parameters = [...new URLSearchParams(query)].map(([field, text]) => [
    field,
    withoutControls(text),
  ]);
  const view = (VIEWS.get(name) ?? nodesView)(new URLSearchParams(parameters));
  document.querySelector("main")?.replaceChildren(view.root);
  const { workspace } = Object.fromEntries(parameters);
  const offersChanges = workspace ? mayChange(workspace) : false;
  let updatedAt = "";
  /** @param {string} failure */
  const report = (failure) => {
    if (view.root.isConnected) {
      const text = failure && updatedAt ? `Out of date since ${updatedAt}. ${failure}` : failure;
      if (problem.textContent !== text) {
        problem.textContent = text;
      }
      problem.hidden = !failure;
      view.root.classList.toggle("stale", Boolean(failure));
    }
  };
  report("");
  while (view.root.isConnected) {
    let pause = MIN_PAUSE_MS;
    if (document.hidden) {
      report("Refreshing…");
    } else {
      const began = performance.now();
      const overdue = setTimeout(report, OVERDUE_MS, "This node is not answering.");
      try {
        view.root.classList.toggle("may-change", await offersChanges);
        await view.refresh();
        updatedAt = clock();
        report("");
        // A large cluster takes longer to list, and so is asked less often.
        pause = Math.min(MAX_PAUSE_MS, Math.max(pause, 5 * (performance.now() - began)));
      } catch (error) {
        report(/** @type {Error} */ (error).message);
      }
      clearTimeout(overdue);
    }
    await new Promise((resume) => setTimeout(resume, pause));
  }
}

token.form?.addEventListener("submit", (event) => {
  event.preventDefault();
  useToken(token.value.trim());
  show();
});
addEventListener("hashchange", show);
show();
