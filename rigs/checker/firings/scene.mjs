// Several alerts fire for one site, and resolve. Their workflows take turns at a lock, and each waits for its resolved notice.
import { cel, writeTool } from "../ops/workload.mjs";
import { sleep } from "../util.mjs";

const ALERTS = 3;
const write = (id) => ({ id, tool: "keep", args: { op: `${cel("input.job")}/${id}` } });

export const documents = (port) => [
  { kind: "tool", name: "keep", ...writeTool(port) },
  {
    kind: "runbook",
    name: "track",
    inputs: { job: "string", site: "string" },
    lock: { key: cel("input.site") },
    steps: [write("open"), { id: "resolved", signal: {} }, write("close")],
  },
];

/** Two Alertmanagers deliver each notice. Gives the workflow's id. */
async function fireAndResolve(p, job) {
  const alert = {
    fingerprint: Buffer.from(job).toString("hex"),
    startsAt: new Date().toISOString(),
    labels: { job, site: p.id },
  };
  const deliver = async (status, more) => {
    await sleep(p.draw.between(0, 700));
    return p.ask(status, "POST", "/alertmanager", { body: { alerts: [{ ...alert, status, ...more }] }, note: { job } });
  };
  const [{ json }] = await Promise.all([deliver("firing"), deliver("firing")]);
  await p.stage.moment(1500);
  const end = { endsAt: new Date().toISOString() };
  await Promise.all([deliver("resolved", end), deliver("resolved", end)]);
  return json?.alerts?.[0].workflow;
}

export const FIRINGS = {
  every: 500,
  ns: "firings",
  async play(p) {
    if (!p.index) {
      await p.ask("define", "PUT", "", { body: {} });
      await p.ask("define", "POST", "/apply", { body: { documents: documents(p.stage.options.port) } });
      await p.ask("define", "PUT", "/alert-routes", {
        body: { routes: [{ runbook: "track", on_resolved: "resolved" }] },
      });
    }
    const ids = await Promise.all(Array.from({ length: ALERTS }, (_, nth) => fireAndResolve(p, `${p.id}-${nth}`)));
    await Promise.all(ids.filter(Boolean).map((id) => p.end(id)));
  },
};
