// Reads the audit trail at the end of a run, and judges it by what became of the first workload's workflows.
import { canon, groupBy, request, sleep } from "./util.mjs";

const RULE = "the audit trail has each act that took effect, once";

/** Gives undefined if the cluster does not answer for a minute, which other rules report. */
export async function readActs(cluster) {
  const acts = [];
  for (let [cursor, failures] = ["", 0]; failures < 30; ) {
    const { api } = cluster.coordinators[failures % cluster.coordinators.length];
    const { status, json } = await request(`${api}/v1/namespaces/default/audit?limit=200${cursor}`, {
      token: cluster.token,
      timeoutMs: 10_000,
    });
    if (status !== 200) {
      failures++;
      await sleep(2000);
      continue;
    }
    acts.push(...json.entries.filter(({ target }) => target));
    if (!json.next) return acts;
    cursor = `&cursor=${json.next}`;
  }
}

export function checkActs({ record, rule, finals }) {
  if (!record.acts || record.options["upgrade-from"]) return;
  const listed = groupBy(record.acts, ({ action, target }) => `${action} ${target}`);
  const asked = groupBy(record.tries, ({ verb, wf }) => `${verb} ${wf}`);
  for (const [id, final] of finals) {
    const expect = (action, least, most = least) => {
      const count = listed.get(`${action} ${id}`)?.length ?? 0;
      if (count || most) rule(RULE, least <= count && count <= most, () => `${count} of ${action}: ${canon(final)}`);
    };
    const decided = (approved) => final.steps.filter(({ output }) => output?.approved === approved).length;
    const resolves = asked.get(`resolve ${id}`) ?? [];
    expect("start", 0);
    expect("approve", decided(true));
    expect("refuse", decided(false));
    expect("resume", Number(finals.has(`${id}:r1`)));
    expect("cancel", Number(final.status === "cancelled"), Number(asked.has(`cancel ${id}`)));
    expect(
      "resolve",
      resolves.filter(({ status }) => status === 200).length,
      new Set(resolves.map(({ body }) => `${body.step} ${body.attempt}`)).size,
    );
  }
}

export const FORGERIES = {
  [RULE]: ({ acts, tries }) =>
    acts.push(acts.find(({ action, target }) => action === "approve" && tries.some(({ wf }) => wf === target))),
};
