/** The client for Tallyhall. It resends safely by itself, and fails closed. */
export type * from "./answers.js";
export { Client } from "./client.js";
export { recordKey } from "./hold-keeper.js";
export type * from "./options.js";
export type { Reservation } from "./reservation.js";
export { RefusedError } from "./reservation.js";
export { type Bill, UnbilledError } from "./unbilled.js";
