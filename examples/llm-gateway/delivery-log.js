import { appendFileSync, openSync, readSync } from "node:fs";
import { StringDecoder } from "node:string_decoder";
import { recordKey } from "tallyhall";

const PIECE_BYTES = 1 << 20;
/** These say that the bill may get through later. */
const PASSING = new Set(["moving", "busy", "unknown", "unauthorized"]);

/**
 * The gateway's own account of what it delivered, as lines of JSON. A gateway that is killed has not
 * reported its last second, so the next one to open the file does. Only one may have it open.
 */
export class DeliveryLog {
  #file;
  #unbilled = new Map();
  /** False if the file may end in half a line, which must not swallow the next. */
  #endsWithLine = true;

  constructor(path) {
    this.#file = openSync(path, "a+");
    for (const entry of entriesOf(this.#lines())) {
      if (entry.billed) {
        this.#unbilled.delete(idOf(entry));
      } else {
        this.owes(entry);
      }
    }
  }

  /** Leaves those tokens of a stream that has ended to `recover`. `at` is when it began, in ms. */
  owes(stream) {
    const tokens = stream.tokens + (this.#unbilled.get(idOf(stream))?.tokens ?? 0);
    this.#unbilled.set(idOf(stream), { ...stream, tokens });
  }

  delivered(stream) {
    this.#append(stream);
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
   * Bills the streams that ended unbilled. These are the calls that their scopes made, under
   * the same keys, so one that did get through is not billed twice. They carry the stream's time,
   * so a cluster that may have lost or forgotten such a key answers `too_old`.
   */
  async recover(tallyhall) {
    const streams = [...this.#unbilled.values()];
    this.#unbilled.clear();
    await Promise.all(
      streams.map(async (stream) => {
        const { workspace, key, tokens, at, perStream, subject, member, labels } = stream;
        const amounts = { ...perStream, tokens };
        const firstSentAt = at && new Date(at);
        let answer = await tallyhall.report(workspace, key, amounts, { final: true, firstSentAt });
        const { status, hold } = answer;
        const isMissing = status === "not_found" || (status === "conflict" && !hold);
        const wasReleased = status === "conflict" && hold !== undefined;
        // Without a time, a missing hold may have been billed and forgotten.
        if (wasReleased || (isMissing && firstSentAt)) {
          const options = { key: await recordKey(key), firstSentAt, subject, member, labels };
          answer = await tallyhall.record(workspace, amounts, options);
        }
        if (answer.status === "committed") {
          this.billed(workspace, key);
        } else {
          console.error(`${tokens} tokens are still unbilled: ${JSON.stringify(answer)}`);
          if (PASSING.has(answer.status)) {
            this.owes(stream);
          }
        }
      }),
    );
  }

  /** In pieces, since the file may be longer than a string. Zeros end a line too. */
  *#lines() {
    const [piece, decoder] = [Buffer.alloc(PIECE_BYTES), new StringDecoder()];
    let partial = "";
    for (let at = 0, length = 1; length > 0; at += length) {
      length = readSync(this.#file, piece, 0, PIECE_BYTES, at);
      const lines = (partial + decoder.write(piece.subarray(0, length))).split(/[\n\0]+/);
      partial = lines.pop().slice(0, PIECE_BYTES);
      this.#endsWithLine = length > 0 ? piece[length - 1] === 0x0a : this.#endsWithLine;
      yield* lines;
    }
    yield partial;
  }

  #append(entry) {
    const start = this.#endsWithLine ? "" : "\n";
    this.#endsWithLine = false;
    appendFileSync(this.#file, `${start}${JSON.stringify(entry)}\n`);
    this.#endsWithLine = true;
  }
}

function idOf({ workspace, key }) {
  return JSON.stringify([workspace, key]);
}

/** A power cut or a full disk can leave half a line, or zeros in place of lines. */
function* entriesOf(lines) {
  for (const line of lines) {
    const entry = parse(line);
    if (entry?.key !== undefined && (entry.billed || Number.isInteger(entry.tokens))) {
      yield entry;
    } else if (line) {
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
