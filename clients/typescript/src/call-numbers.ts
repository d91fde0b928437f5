/** Numbers reports and extensions, so that a node can tell a late copy from a new call. */

const PER_SERIES = 10_000_000;
const FIRST_SERIES_BELOW = 890_000_000;

/** It is drawn at the first call, since some runtimes give no randomness while modules load. */
let last = 0;

/** 0 for a call that takes none. */
export function numberFor(op: string): number {
  if (op !== "report" && op !== "extend") {
    return 0;
  }
  if (last === 0) {
    const [random = 0] = crypto.getRandomValues(new Uint32Array(1));
    last = (1 + (random % FIRST_SERIES_BELOW)) * PER_SERIES;
  }
  return ++last;
}

/** A request names one series, so calls of the one before it go without their numbers. */
export function numbersHeader(numbers: number[]): Record<string, string> {
  const series = seriesOf(Math.max(...numbers));
  if (series === 0) {
    return {};
  }
  const counts = numbers.map((each) => (seriesOf(each) === series ? each % PER_SERIES : ""));
  return { "tallyhall-calls": `${series}:${counts.join(",")}` };
}

function seriesOf(number: number): number {
  return Math.floor(number / PER_SERIES);
}
