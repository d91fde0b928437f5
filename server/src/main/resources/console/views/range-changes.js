/** @typedef {import("../api.js").RangeInfo} RangeInfo */

/**
 * What happened between two listings of the ranges, each in key order, in sentences.
 * @param {RangeInfo[]} before
 * @param {RangeInfo[]} after
 * @returns {string[]}
 */
export function rangeChanges(before, after) {
  const earlier = new Map(before.map((range) => [range.id, range]));
  const changes = [];
  for (const [index, range] of after.entries()) {
    const old = earlier.get(range.id);
    if (!old) {
      continue;
    }
    if (range.last < old.last) {
      const end = after.findIndex((later) => later.first > old.last);
      changes.push(`Range ${range.id} split into ${(end < 0 ? after.length : end) - index}`);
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
