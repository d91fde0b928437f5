/** A customer is a workspace, each of its users a subject, and each user's API key a member. */
function plan(tokens, scale) {
  return {
    tokens: { ...tokens, period: "month", alertAt: [80, 100] },
    "user-budget": { limit: 1_000 * scale, period: "day", meter: "tokens", per: "subject" },
    "key-budget": { limit: 600 * scale, period: "day", meter: "tokens", per: "member" },
    rate: { limit: 10 * scale, period: "minute", sliding: true, meter: "requests", per: "member" },
    streams: { limit: 2 * scale, period: "concurrent", meter: "requests" },
  };
}

export const PLANS = {
  free: plan({ limit: 200 }, 1),
  // It goes on beyond the included tokens and any credit, and that overage is invoiced.
  pro: plan({ limit: 500, soft: true }, 20),
};
