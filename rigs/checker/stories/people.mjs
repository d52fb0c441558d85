// People who sign in, their groups' roles, approvals that only some may give, and the audit of what they did.
import { cel, urlOf, write, writeTool } from "../ops/workload.mjs";
import { now, same, sleep } from "../util.mjs";
import { newKey } from "./issuer.mjs";
import { anthology } from "./story.mjs";

const approval = (more) => ({ id: "ok", approval: { message: "Go on?", ...more } });
const tools = (port) => ({ keep: writeTool(port), plain: { effect: "write", url: urlOf(port, "/plain/0") } });
const runbooks = {
  quick: { steps: [{ id: "z", wait: "1ms" }] },
  // It is refused, resumed, approved, resolved and cancelled.
  eventful: { steps: [approval(), write("w", "plain"), { id: "z", wait: "1h" }] },
  guarded: {
    steps: [
      approval({
        approvers: ["leads"],
        not_starter: true,
        notify: { tool: "plain", args: { op: `${cel("workflow.id")}/asked` } },
      }),
      write("w"),
    ],
  },
};

const nameOf = (p, who = "ada") => `${who}-${p.id}@example.com`;
const as = (p, who, ...groups) => ({ token: p.stage.cluster.issuer.sign(nameOf(p, who), groups) });
const grant = (p, group, role) => p.change("grant", "PUT", `/grants/${group}`, { body: { role } });
const whoami = (p, label, token) => p.ask(label, "GET", "/v1/whoami", { token, any: true });

/** A story whose requests, by their labels, must get these statuses. The first is the one that is forged. */
const answered = (expected, play) => ({
  play,
  holds: ({ answer }) => Object.entries(expected).every(([label, status]) => answer(label)?.status === status),
  forge: ({ answer }) => Object.assign(answer(Object.keys(expected)[0]), { status: 204 }),
});

const UNSOUND = {
  expired: () => ({ exp: Math.floor(Date.now() / 1000) - 65 }),
  endless: () => ({ exp: undefined }),
  nameless: () => ({ email: undefined }),
  unverified: () => ({ email_verified: false }),
  "for another": () => ({ aud: "another" }),
  "by another": () => ({ iss: "http://127.0.0.1/another" }),
};
const stranger = newKey();

const stories = {
  "only a sound JWT of the issuer is a token": answered(
    { "wrong key": 401, sound: 200, ...Object.fromEntries(Object.keys(UNSOUND).map((label) => [label, 401])) },
    async (p) => {
      const { issuer } = p.stage.cluster;
      const sign = (...more) => issuer.sign(nameOf(p), ["staff"], ...more);
      await whoami(p, "sound", sign());
      await whoami(p, "wrong key", sign({}, { ...stranger, kid: issuer.keys[0].kid }));
      for (const [label, claims] of Object.entries(UNSOUND)) await whoami(p, label, sign(claims()));
    },
  ),

  "an issuer's new key works within a minute": {
    async play(p) {
      const [{ issuer }, key] = [p.stage.cluster, newKey()];
      issuer.keys.splice(1, 1, key);
      const [token, due] = [issuer.sign(nameOf(p), ["staff"], {}, key), now() + 60_000];
      while (!p.stopped && (await whoami(p, "new key", token)).status !== 200 && p.log.at(-1).asked < due)
        await sleep(2000);
    },
    holds: ({ answer }) => answer("new key").status === 200,
    forge: ({ answer }) => Object.assign(answer("new key"), { status: 401 }),
  },

  "a grant gives one role in one place, until it is deleted": answered(
    { after: 403, before: 403, granted: 200, elsewhere: 403, beyond: 403 },
    async (p) => {
      const person = { ...as(p, "ada", p.id), any: true };
      const look = (label, more) => p.ask(label, "GET", "/runbooks/quick", { ...person, ...more });
      await look("before");
      await grant(p, p.id, "read");
      await look("granted");
      await look("elsewhere", { ns: "ops" });
      await p.ask("beyond", "PUT", `/workflows/${p.id}`, { ...person, body: { runbook: "quick" } });
      await p.stage.moment(1000);
      await p.change("take back", "DELETE", `/grants/${p.id}`);
      await look("after");
    },
  ),

  "the role deploy reads and defines, and does nothing else": answered(
    { run: 403, hold: 403, token: 403, promote: 403, apply: 200, read: 200 },
    async (p) => {
      const ask = (label, method, path, body) => p.ask(label, method, path, { ...as(p, "ci", "deployers"), body });
      await ask("apply", "POST", "/apply", { documents: [{ kind: "runbook", name: "deployed", ...runbooks.quick }] });
      await ask("read", "GET", "/runbooks/deployed");
      await ask("run", "PUT", `/workflows/${p.id}`, { runbook: "deployed" });
      await ask("hold", "PUT", "/runbooks/deployed/hold", { reason: p.id });
      await ask("token", "POST", "/tokens", { name: p.id, role: "read" });
      await ask("promote", "PUT", "/grants/deployers", { role: "admin" });
    },
  ),

  "a token works until it expires": {
    async play(p) {
      const made = await p.once("token", "POST", "/tokens", { body: { name: p.id, role: "read", expires: "4s" } });
      if (!made.json?.token) return;
      await whoami(p, "fresh", made.json.token);
      await sleep(made.answered + 5000 - now());
      await whoami(p, "stale", made.json.token);
    },
    holds: ({ answer }) =>
      answer("stale") &&
      answer("stale").status === 401 &&
      (answer("fresh").status === 200 || answer("fresh").answered > answer("token").asked + 3000),
    forge: ({ answer }) => Object.assign(answer("stale") ?? {}, { status: 200 }),
  },

  "only an approver who did not start it decides": {
    async play(p) {
      const starter = as(p, "starter", "staff", "leads");
      await p.submit(p.id, "guarded", {}, starter);
      await p.until(p.id, ({ waiting }) => waiting?.for === "approval");
      await p.stage.moment(1000);
      const barred = [starter, as(p, "outsider", "staff"), as(p, "roleless", "leads"), {}];
      for (const person of barred) await p.post(p.draw.pick(["approve", "refuse"]), p.id, { step: "ok" }, person);
      p.facts.barred = p.log.filter(({ label }) => ["approve", "refuse"].includes(label)).map(({ status }) => status);
      await p.post("approve", p.id, { step: "ok" }, as(p, "lead", "staff", "leads"));
    },
    holds: ({ id, facts, final, calls }) =>
      facts.barred.every((status) => [0, 403, 429, 503].includes(status)) &&
      final.started_by === nameOf({ id }, "starter") &&
      final.steps[0].output?.by === nameOf({ id }, "lead") &&
      calls.filter(({ args }) => args.op.endsWith("/asked")).length <= 1,
    forge: ({ facts }) => facts.barred.push(200),
  },

  "each act has one entry in the audit": {
    async play(p) {
      const [person, resumed] = [as(p, "ada", "staff"), `${p.id}:r1`];
      const act = (verb, id, body) =>
        p.stage.moment(300)?.then(() => p.post(verb, id, body, person)) ?? p.post(verb, id, body, person);
      const asks = ({ waiting }) => waiting?.for === "approval";
      await p.submit(p.id, "eventful", { plans: { w: "lost" } }, person);
      await p.until(p.id, asks);
      await act("refuse", p.id, { step: "ok" });
      await p.end(p.id);
      await act("resume", p.id);
      await p.until(resumed, asks);
      await act("approve", resumed, { step: "ok" });
      const { in_doubt: doubt } = await p.until(resumed, (state) => state.in_doubt);
      await act("resolve", resumed, { step: "w", attempt: doubt?.attempt, outcome: "applied", output: {} });
      await act("cancel", resumed);
      await p.end(resumed);
      const list = () => p.ask("audit", "GET", `/audit?by=${encodeURIComponent(nameOf(p))}`);
      for (const due = now() + 5000; (await list()).json?.entries?.length < 6 && !p.stopped; await sleep(1000)) {
        p.facts.late ||= p.log.at(-1).asked > due && now();
        if (now() > due + 120_000) break;
      }
    },
    holds({ id, facts, answer, calmUntil }) {
      const acts = ["start", "refuse", "resume"].map((action) => `${action} ${id}`);
      acts.push(...["approve", "resolve", "cancel"].map((action) => `${action} ${id}:r1`));
      const listed = answer("audit").json.entries.map(({ action, target }) => `${action} ${target}`);
      return same(listed.sort(), acts.sort()) && !(facts.late && calmUntil(facts.late));
    },
    forge: ({ answer }) => answer("audit").json.entries.pop(),
  },
};

async function open(p) {
  await grant(p, "staff", "approve");
  await grant(p, "deployers", "deploy");
}

export const PEOPLE = anthology("people", { tools, runbooks, open, stories });
