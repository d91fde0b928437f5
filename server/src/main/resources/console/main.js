/** Shows the view that the address names, and keeps it fresh. */
import { useToken } from "./api.js";
import { keyView } from "./views/key.js";
import { keyspaceView } from "./views/keyspace.js";
import { nodesView } from "./views/nodes.js";
import { workspaceView } from "./views/workspace.js";

const VIEWS = new Map([
  ["nodes", nodesView],
  ["keyspace", keyspaceView],
  ["workspace", workspaceView],
  ["key", keyView],
]);
const problem = /** @type {HTMLElement} */ (document.getElementById("problem"));
const token = /** @type {HTMLInputElement} */ (document.getElementById("token"));

async function show() {
  const [name = "", query] = (location.hash.slice(1) || "nodes").split("?");
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#${name}` ? "page" : null;
  }
  const view = (VIEWS.get(name) ?? nodesView)(new URLSearchParams(query));
  document.querySelector("main")?.replaceChildren(view.root);
  while (view.root.isConnected) {
    const began = performance.now();
    const failure = document.hidden
      ? ""
      : await view.refresh().then(
          () => "",
          (error) => error.message,
        );
    if (view.root.isConnected) {
      problem.textContent = failure;
      problem.hidden = !failure;
    }
    // A large cluster takes longer to list, and so is asked less often.
    await new Promise((resume) =>
      setTimeout(resume, Math.max(1_000, 5 * (performance.now() - began))),
    );
  }
}

token.form?.addEventListener("submit", (event) => {
  event.preventDefault();
  useToken(token.value.trim());
  show();
});
addEventListener("hashchange", show);
show();
