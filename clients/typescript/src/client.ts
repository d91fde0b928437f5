import type { Amounts } from "./answers.js";
import { Calls } from "./calls.js";
import { HoldKeeper } from "./hold-keeper.js";
import type { ClientOptions, ScopeOptions } from "./options.js";
import { Resender } from "./resender.js";
import { Reservation } from "./reservation.js";

/** Above this many unsettled holds, a reserve that ended `unknown` is left to expire. */
const MAX_KEEPERS_FOR_FOLLOW_UP = 1_000;

/** A client of one cluster. Every call resolves to an answer, whatever the network does. */
export class Client extends Calls {
  /** Used by reservations, which must still settle after `close`. */
  readonly #keeperCalls: Calls;
  readonly #keepers = new Set<HoldKeeper>();
  #closed = false;

  /** @param urls one or more nodes */
  constructor(urls: string | readonly string[], options: ClientOptions = {}) {
    const resender = new Resender(urls, options);
    super((call) => {
      this.#checkNotClosed();
      return resender.send(call);
    });
    this.#keeperCalls = new Calls((call) => resender.send(call));
  }

  /**
   * Reserves, runs the work, and settles as `Reservation` describes. Throws `RefusedError` without
   * running the work unless the hold is open, and after it if the work could not be billed.
   *
   * Of several calls with one `key`, only one runs its work. To resume a hold, give its `owner`.
   */
  async withReservation<T>(
    workspace: string,
    amounts: Amounts,
    options: ScopeOptions = {},
    work: (hold: Reservation) => T | Promise<T>,
  ): Promise<T> {
    this.#checkNotClosed();
    if (typeof options !== "object" || typeof work !== "function") {
      throw new TypeError("withReservation takes a workspace, amounts, options and the work");
    }
    const { signal, owner = crypto.randomUUID(), ...rest } = options;
    signal?.throwIfAborted();
    // A caller that gave an owner may resume the hold later, so it must not be released.
    const followsUp = options.owner === undefined && this.#keepers.size < MAX_KEEPERS_FOR_FOLLOW_UP;
    const keeper = new HoldKeeper(
      this.#keeperCalls,
      workspace,
      amounts,
      { ...rest, owner },
      followsUp,
    );
    this.#keepers.add(keeper);
    void keeper.stopped.then(() => this.#keepers.delete(keeper));
    return Reservation.run(keeper, signal, work);
  }

  /** Takes no more calls, and settles the open reservations. Await it before the process exits. */
  async close(): Promise<void> {
    this.#closed = true;
    await Promise.all([...this.#keepers].map((keeper) => keeper.close()));
  }

  #checkNotClosed(): void {
    if (this.#closed) {
      throw new Error("the client is closed");
    }
  }
}
