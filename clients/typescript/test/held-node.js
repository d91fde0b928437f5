// A node whose every answer waits for the test.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ALLOWED, clientWithNodesFetch, ONE, refusal } from "./script.js";

/** A request that has reached the node. */
class Request {
  #stream;

  constructor(text) {
    const body = JSON.parse(text);
    this.calls = body.requests ?? [body];
    this.keys = this.calls.map(({ key }) => key);
    const type = body.requests ? "application/x-ndjson" : "application/json";
    const start = (stream) => {
      this.#stream = stream;
    };
    this.response = new Response(new ReadableStream({ start }), {
      headers: { "content-type": type },
    });
  }

  /** Answers those calls, or else all of them and ends the response. */
  answer(body, ...indexes) {
    for (const index of indexes.length > 0 ? indexes : this.calls.keys()) {
      const { workspace, key } = this.calls[index];
      const line = Buffer.from(`${JSON.stringify({ key, workspace, index, ...body })}\n`);
      this.#stream.enqueue(line.subarray(0, 9));
      this.#stream.enqueue(line.subarray(9));
    }
    if (indexes.length === 0) {
      this.end();
    }
  }

  end() {
    this.#stream.close();
  }
}

class Node {
  arrived = [];
  #all = [];
  #refuses = false;

  constructor(timeoutMs) {
    const fetch = async (_, { body }) => {
      if (this.#refuses) {
        return Response.json(refusal("unauthorized"));
      }
      const request = new Request(body);
      this.arrived.push(request);
      this.#all.push(request);
      return request.response;
    };
    this.client = clientWithNodesFetch("http://a.invalid", timeoutMs, fetch);
  }

  charge(key, workspace = "w", options = {}) {
    return this.client.charge(workspace, ONE, { key, ...options });
  }

  async next() {
    while (this.arrived.length === 0) {
      await sleep(1);
    }
    return this.arrived.shift();
  }

  /** Leaves the workspace `w` with as many unanswered requests as it may have. */
  async fillShare() {
    const requests = [];
    for (const key of "1234") {
      this.charge(key);
      requests.push(await this.next());
    }
    return requests;
  }

  async assertNothingElseWaits() {
    const probe = this.charge("probe", "other");
    const request = await this.next();
    assert.deepEqual(request.keys, ["probe"]);
    request.answer(ALLOWED);
    assert.ok((await probe).allowed);
  }

  /** Ends every call, so that the process can exit. */
  stop() {
    this.#refuses = true;
    for (const request of this.#all) {
      try {
        request.end();
      } catch {}
    }
  }
}

export function scenario(name, body, timeoutMs = 600_000) {
  test(name, { timeout: 60_000 }, async (t) => {
    const node = new Node(timeoutMs);
    t.after(() => node.stop());
    await body(node);
  });
}
