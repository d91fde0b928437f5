/** The client for Tallyhall. It resends safely by itself, and fails closed. */
export type * from "./answers.js";
export type { ChargeOptions, DecisionOptions, LimitOptions, ReserveOptions } from "./client.js";
export { Client } from "./client.js";
export type { ClientOptions } from "./resender.js";
export type { Reservation } from "./reservation.js";
export { RefusedError } from "./reservation.js";
