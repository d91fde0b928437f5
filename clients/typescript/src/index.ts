/** The client for Tallyhall. It resends safely by itself, and fails closed by default. */
export type * from "./answers.js";
export { Client } from "./client.js";
export { ModelCall } from "./model-call.js";
export { meterAiSdk, meterOpenAi } from "./models.js";
export type * from "./options.js";
export { PriceList, type Prices } from "./prices.js";
export { subjectKey } from "./request.js";
export type { Reservation } from "./reservation.js";
export { RefusedError } from "./reservation.js";
export { recordKey } from "./tally.js";
export { type Bill, UnbilledError } from "./unbilled.js";
