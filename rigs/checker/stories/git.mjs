// Definitions that a repository keeps: routes, and applies that have an owner.
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { cel, writeTool } from "../ops/workload.mjs";
import { same } from "../util.mjs";
import { anthology } from "./story.mjs";

const tools = (port) => ({ keep: writeTool(port) });
const runbooks = {
  page: {
    inputs: { team: "string" },
    steps: [{ id: "w", tool: "keep", args: { op: `${cel("workflow.id")}/w`, team: cel("input.team") } }],
  },
};

const apply = (p, label, documents, more) => p.change(label, "POST", "/apply", { body: { documents, ...more } });

const stories = {
  "an alert takes the first route by name that matches": {
    async play(p) {
      p.facts.teams = [];
      const alerts = [
        { alertname: "KubePodDown", severity: "page" },
        { alertname: "KubePodDown", severity: "info" },
        { alertname: "NotKubePodDown", severity: "page" },
      ];
      for (const [nth, labels] of alerts.entries()) {
        const fingerprint = Buffer.from(`${p.id}-${nth}`).toString("hex");
        const alert = { status: "firing", fingerprint, startsAt: new Date().toISOString(), labels };
        const { json } = await p.ask("alert", "POST", "/alertmanager", { body: { alerts: [alert] } });
        p.facts.teams.push((await p.end(json?.alerts?.[0].workflow)).input?.team);
      }
    },
    holds: ({ facts }) => same(facts.teams, ["pods", "info", "page"]),
    forge: ({ facts }) => facts.teams.reverse(),
  },

  "an apply prunes only its owner's, and a dry run nothing": {
    async play(p) {
      const book = (name, wait = "1ms") => ({ kind: "runbook", name: `${p.id}-${name}`, steps: [{ id: "z", wait }] });
      const [own, other] = [{ owner: p.id }, { owner: `${p.id}-other` }];
      const list = async () =>
        (await Promise.all([..."abcd"].map((name) => p.ask("look", "GET", `/runbooks/${book(name).name}`)))).map(
          ({ status }) => status === 200,
        );
      await apply(p, "own", [book("a"), book("b")], own);
      await apply(p, "other", [book("c")], other);
      await apply(p, "rival", [book("a", "2ms")], other);
      await apply(p, "ownerless", [book("a")], { prune: true });
      const next = [book("a", "3ms"), book("d")];
      await p.ask("dry", "POST", "/apply", { body: { documents: next, ...own, prune: true, dry_run: true } });
      const before = await list();
      await apply(p, "prune", next, { ...own, prune: true });
      p.facts.kept = [before, await list()];
      for (const name of "acd") await p.change("tidy", "DELETE", `/runbooks/${book(name).name}`);
    },
    holds: ({ id, facts, answer }) =>
      same([answer("rival").status, answer("ownerless").status], [409, 400]) &&
      same(
        answer("dry")
          .json.changes.map(({ name, change }) => `${name} ${change}`)
          .sort(),
        [`${id}-a changed`, `${id}-b deleted`, `${id}-d created`],
      ) &&
      same(facts.kept, [
        [true, true, true, false],
        [true, false, true, true],
      ]),
    forge: ({ facts }) => facts.kept[1].fill(false),
  },

  "what export prints applies with no change": {
    async play(p) {
      const [file, addresses] = [
        join(p.stage.cluster.dir, "export.yaml"),
        p.stage.cluster.coordinators.map(({ api }) => api),
      ];
      const exported = await p.command("export", ["export"], addresses);
      if (exported.code) return;
      writeFileSync(file, exported.printed);
      p.facts.code = (await p.command("diff", ["diff", file], addresses)).code;
    },
    holds: ({ facts: { code } }) => ([undefined, 5].includes(code) ? undefined : code === 0),
    forge: ({ facts }) => Object.assign(facts, { code: 1 }),
  },
};

const route = (name, matchers, team) => ({ kind: "route", name, matchers, runbook: "page", input: { team } });

const open = (p) =>
  apply(p, "define", [
    route("b-any", ['severity=~".+"'], "labels.severity"),
    route("a-pods", ['alertname=~"KubePod.*"', 'severity!="info"'], { value: "pods" }),
  ]);

export const GIT = anthology("git", { every: 2000, tools, runbooks, open, stories });
