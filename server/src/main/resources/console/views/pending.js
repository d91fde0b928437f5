import { instant } from "../widgets.js";

/** @typedef {{from: string, plan?: string, anchor?: string, time_zone?: string, itemise?: boolean, suspended?: boolean, refused?: string}} Pending */

/**
 * Names all that a scheduled change sets.
 * @param {Pending} pending
 */
export function describePending({ plan, anchor, time_zone, itemise, suspended }) {
  const parts = [
    ...(plan ? [`to the plan “${plan}”`] : []),
    ...(suspended === undefined
      ? []
      : [`that ${suspended ? "suspends" : "resumes"} the workspace`]),
    ...(anchor ? [`to the anchor ${instant(anchor)}`] : []),
    ...(time_zone ? [`to the zone ${time_zone}`] : []),
    ...(itemise === undefined ? [] : [`that ${itemise ? "begins" : "ends"} itemising`]),
  ];
  return `A change ${new Intl.ListFormat("en-GB").format(parts)}`;
}
