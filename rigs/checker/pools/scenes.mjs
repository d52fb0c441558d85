// A customer with pools runs each of its runbooks in turn, and at the end deletes a pool whose worker runs on.
import { Sites } from "./sites.mjs";
import { AWKWARD, RUNBOOKS, tools } from "./workload.mjs";

const NAMES = [...Object.keys(RUNBOOKS).filter((name) => name !== "dismissed"), "works", "crosses", "crosses"];

async function run(p, runbook) {
  await p.submit(p.id, runbook, { text: AWKWARD });
  await p.until(p.id, undefined, {
    wait: "400ms",
    async meanwhile({ in_doubt: doubt }) {
      if (!doubt) return;
      if (doubt.sender_stopped) p.facts.outlived ||= p.stage.sites.hasChild(p.id);
      // Nobody vouches for a pool's worker that has gone, so a person waits only so long.
      else if (p.log.filter(({ json }) => json?.in_doubt).length < 25) return;
      await p.post("resolve", p.id, { step: doubt.step, attempt: doubt.attempt, outcome: "applied", output: {} });
    },
  });
}

export const SCENES = {
  pooled: {
    every: 700,
    lanes: 2,
    ns: "site",
    async open(p) {
      const sites = (p.stage.sites = new Sites(p.stage.cluster));
      await p.ask("define", "PUT", "", { body: {} });
      for (const pool of ["east", "west", "empty"]) await sites.create(p, pool);
      await p.define(tools(p.stage.options.port), RUNBOOKS);
      sites.run(["east", "west"]);
    },
    async play(p) {
      if (p.index % 10 === 0) await p.ask("as a pool", "GET", "/workflows", { token: p.stage.sites.tokens.east });
      await run(p, NAMES[p.index % NAMES.length]);
    },
    async close(p) {
      const { sites, plays } = p.stage;
      await p.change("pool", "DELETE", "/pools/west");
      await run(p, "dismissed");
      await sites.stop();
      for (const { id, facts } of plays.filter(({ scene }) => scene === p.scene)) facts.runs = sites.runsOf(id);
    },
  },
};
