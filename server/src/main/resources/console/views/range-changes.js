/** @typedef {import("../api.js").RangeInfo} RangeInfo */

/**
 * What happened between two listings of the ranges, each in key order, in sentences.
 * @param {RangeInfo[]} before
 * @param {RangeInfo[]} after
 * @returns {string[]}
 */
export function rangeChanges(before, after) {
  const earlier = new Map(before.map((range) => [range.id, range]));
  const later = new Map(after.map((range) => [range.id, range]));
  const changes = [];
  // Under a workspace's filter, the part that keeps the range's id may not be listed.
  for (const old of before.filter((range) => later.get(range.id)?.last !== range.last)) {
    const parts = after.filter((range) => old.first <= range.first && range.last <= old.last);
    if (parts.some((part) => !earlier.has(part.id))) {
      changes.push(
        `Range ${old.id} split into ${parts.length}${later.has(old.id) ? "" : " listed here, and others"}`,
      );
    }
  }
  for (const range of after) {
    const old = earlier.get(range.id);
    if (!old) {
      continue;
    }
    for (const node of range.learners.filter((name) => !old.learners.includes(name))) {
      changes.push(`Range ${range.id} is being copied to ${node}`);
    }
    if (range.replicas.toSorted().join() !== old.replicas.toSorted().join()) {
      changes.push(`Range ${range.id} is now on ${range.replicas.join(", ")}`);
    }
    if (range.leader !== old.leader) {
      changes.push(`Range ${range.id} is led by ${range.leader ?? "nobody"}`);
    }
  }
  return changes;
}
