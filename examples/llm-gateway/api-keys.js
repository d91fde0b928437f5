import { createHmac, timingSafeEqual } from "node:crypto";

/** An API key says whose it is, and is signed, so nothing has to store it. */
export function makeApiKey(secret, workspace, user, name) {
  return sign(secret, Buffer.from(JSON.stringify([workspace, user, name])).toString("base64url"));
}

/** Undefined unless `makeApiKey` has made it with that secret. */
export function readApiKey(secret, apiKey) {
  const [owner] = apiKey.split(".");
  const [given, expected] = [Buffer.from(apiKey), Buffer.from(sign(secret, owner))];
  if (given.length !== expected.length || !timingSafeEqual(given, expected)) {
    return undefined;
  }
  const [workspace, subject, member] = JSON.parse(Buffer.from(owner, "base64url"));
  return { workspace, subject, member };
}

function sign(secret, owner) {
  return `${owner}.${createHmac("sha256", secret).update(owner).digest("base64url")}`;
}
