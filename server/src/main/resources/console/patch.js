/** Redraws in place, so that a refresh keeps the selection, the focus and a click under way. */

const MAX_CLICK_MS = 2_000;

let click = Promise.resolve();
addEventListener("pointerdown", () => {
  click = new Promise((resume) => {
    addEventListener("pointerup", () => setTimeout(resume), { once: true });
    setTimeout(resume, MAX_CLICK_MS);
  });
});

/** Resolves once no button is down, because moving a row would cancel its click. */
export function clickEnded() {
  return click;
}

/**
 * Makes the parent's children look like these, keeping every node that it can.
 * @param {Element} parent
 * @param {...Node} wanted a child with `data-key` is matched by it, any other by its place
 */
export function patch(parent, ...wanted) {
  const present = byIdentity([...parent.childNodes]);
  const next = [...byIdentity(wanted)].map(([identity, node]) => {
    const kept = present.get(identity);
    present.delete(identity);
    return kept ? copyInto(kept, node) : node;
  });
  for (const unused of present.values()) {
    parent.removeChild(unused);
  }
  arrange(parent, next);
}

/** @param {Node[]} nodes */
function byIdentity(nodes) {
  /** @type {Map<string, number>} */
  const seen = new Map();
  return new Map(
    nodes.map((node) => {
      const kind = `${node.nodeName} ${node instanceof HTMLElement ? node.dataset.key : ""}`;
      const place = seen.get(kind) ?? 0;
      seen.set(kind, place + 1);
      return [`${place} ${kind}`, node];
    }),
  );
}

/**
 * @param {Node} kept
 * @param {Node} model
 */
function copyInto(kept, model) {
  if (kept instanceof Element && model instanceof Element) {
    for (const name of kept.getAttributeNames().filter((it) => !model.hasAttribute(it))) {
      kept.removeAttribute(name);
    }
    for (const { name, value } of model.attributes) {
      if (kept.getAttribute(name) !== value) {
        kept.setAttribute(name, value);
      }
    }
    patch(kept, ...model.childNodes);
  } else if (kept.nodeValue !== model.nodeValue) {
    kept.nodeValue = model.nodeValue;
  }
  return kept;
}

/**
 * Moving a node clears its selection and focus, so the others move around one that has either.
 * @param {Element} parent
 * @param {Node[]} nodes
 */
function arrange(parent, nodes) {
  const used = [document.activeElement, getSelection()?.anchorNode ?? null];
  const fixed = nodes.find((node) => used.some((it) => node.contains(it)));
  let place = parent.firstChild;
  for (const node of nodes) {
    if (node === place || node === fixed) {
      place = node.nextSibling;
    } else {
      parent.insertBefore(node, place);
    }
  }
}
