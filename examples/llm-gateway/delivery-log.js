import { appendFileSync, openSync, readFileSync } from "node:fs";
import { recordKey } from "tallyhall";

/**
 * The gateway's own account of what it delivered, as lines of JSON. A gateway that is killed cannot
 * settle its streams, so the next one to open the file does. Only one may have it open.
 */
export class DeliveryLog {
  #file;
  #unbilled = new Map();

  constructor(path) {
    this.#file = openSync(path, "a");
    for (const line of readFileSync(path, "utf8").split("\n").filter(Boolean)) {
      const { workspace, key, tokens, billed } = JSON.parse(line);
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
    this.#append({ workspace, key, billed: true });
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
    appendFileSync(this.#file, `${JSON.stringify(entry)}\n`);
  }
}
