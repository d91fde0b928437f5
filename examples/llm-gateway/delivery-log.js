import { appendFileSync, openSync, readFileSync } from "node:fs";
import { recordKey } from "tallyhall";

/**
 * The gateway's own account of what it delivered, as lines of JSON. A gateway that is killed cannot
 * settle its streams, so the next one to open the file does. Only one may have it open.
 */
export class DeliveryLog {
  #file;
  #unbilled = new Map();
  /** False if the file may end in half a line, which must not swallow the next. */
  #endsWithLine;

  constructor(path) {
    this.#file = openSync(path, "a");
    const text = readFileSync(path, "utf8");
    this.#endsWithLine = text === "" || text.endsWith("\n");
    for (const { workspace, key, tokens, billed } of entriesOf(text)) {
      const id = JSON.stringify([workspace, key]);
      if (billed) {
        this.#unbilled.delete(id);
      } else {
        const before = this.#unbilled.get(id)?.tokens ?? 0;
        this.#unbilled.set(id, { workspace, key, tokens: before + tokens });
      }
    }
  }

  delivered(workspace, key, tokens) {
    this.#append({ workspace, key, tokens });
  }

  billed(workspace, key) {
    try {
      this.#append({ workspace, key, billed: true });
    } catch (error) {
      // Without the mark, the next start only repeats the bill under the same key.
      console.error(`a billed stream was not marked in the log: ${error.message}`);
    }
  }

  /**
   * Bills what earlier gateways left unbilled. These are the calls that they would have made, under
   * the same keys, so one that did get through is not billed twice.
   */
  async recover(tallyhall) {
    const streams = [...this.#unbilled.values()];
    this.#unbilled.clear();
    await Promise.all(
      streams.map(async ({ workspace, key, tokens }) => {
        let answer = await tallyhall.commit(workspace, key, { tokens });
        if (answer.status === "expired") {
          answer = await tallyhall.record(workspace, { tokens }, { key: await recordKey(key) });
        }
        if (answer.status === "committed") {
          this.billed(workspace, key);
        } else {
          console.error(`${tokens} tokens are still unbilled: ${JSON.stringify(answer)}`);
        }
      }),
    );
  }

  #append(entry) {
    const start = this.#endsWithLine ? "" : "\n";
    this.#endsWithLine = false;
    appendFileSync(this.#file, `${start}${JSON.stringify(entry)}\n`);
    this.#endsWithLine = true;
  }
}

/** A power cut or a full disk can leave half a line, or zeros in place of lines. */
function* entriesOf(text) {
  for (const line of text.replaceAll("\0", "\n").split("\n").filter(Boolean)) {
    const entry = parse(line);
    if (entry?.key !== undefined && (entry.billed || Number.isInteger(entry.tokens))) {
      yield entry;
    } else {
      console.error(`skipped a damaged line of the log: ${JSON.stringify(line.slice(0, 200))}`);
    }
  }
}

function parse(line) {
  try {
    return JSON.parse(line);
  } catch {
    return undefined;
  }
}
