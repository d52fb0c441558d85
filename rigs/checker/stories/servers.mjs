// The stories' own tools. Each gets a call, and gives a status, a body, headers and how long it takes.
import { createHash } from "node:crypto";
import { now } from "../util.mjs";

const [ORIGIN_MS, SINGLE_MS] = [300, 700];

/** What the server of GETs knows of `q`. Its state changes with the write `q/w`. */
export const recordOf = (q, written) => ({
  q,
  owner: `team-${createHash("sha1").update(q).digest("hex").slice(0, 8)}`,
  state: written ? "new" : "old",
});

export function serversOf(applied) {
  const [kept, runsUntil] = [new Map(), new Map()];
  const queryOf = ({ url }) => new URL(url, "http://x").searchParams;
  const direct = (call) => {
    const q = queryOf(call).get("q");
    return [200, recordOf(q, applied.has(`${q}/w`)), {}, ORIGIN_MS];
  };
  /** It ignores every header, and shows no sign of itself. */
  const cache = (keyOf) => (call) => {
    if (kept.has(keyOf(call))) return [200, kept.get(keyOf(call))];
    const answer = direct(call);
    kept.set(keyOf(call), answer[1]);
    return answer;
  };
  return {
    direct,
    caching: cache(({ url }) => url),
    dropping: cache((call) => `${call.version} ${queryOf(call).get("q")}`),
    filtering: (call) => (queryOf(call).size > 1 ? [200, { q: "none", owner: "nobody" }, {}, ORIGIN_MS] : direct(call)),
    single({ args: { q } }) {
      if (runsUntil.get(q) > now()) return [400, { error: "that query is running" }];
      runsUntil.set(q, now() + SINGLE_MS);
      return [200, { v: q }, {}, SINGLE_MS];
    },
  };
}
