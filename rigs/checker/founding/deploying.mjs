// An epilogue: a new cluster is deployed as on Kubernetes, from one config with variables, and founded while it runs.
import { execFile, spawn } from "node:child_process";
import { randomUUID, X509Certificate } from "node:crypto";
import { copyFileSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { connect } from "node:tls";
import { canon, now, request, same, sleep } from "../util.mjs";

const VARIABLES = "a config takes its variables, and names one that is unset";
const INIT = "init founds one cluster, once all answer";
const SECRET = "a workers' secret opens only a worker's link";
const RENEWAL = "a node takes new certificates, unless they are broken";
const variable = (name) => `\${env:${name}}`;

async function within(limitMs, holds) {
  for (const began = now(); now() - began < limitMs; await sleep(500)) if (await holds()) return true;
  return false;
}

/** Nodes and commands in a directory of their own, on the ports that the run's cluster has given up. */
class Site {
  #children = new Map();

  constructor({ dir, program, options }) {
    Object.assign(this, { dir: join(dir, "../deployed"), program, port: options.port + 10 });
    mkdirSync(this.dir);
    process.on("exit", () => this.#children.forEach((child) => child.kill("SIGKILL")));
  }

  path(name) {
    return join(this.dir, name);
  }
  write(name, value) {
    writeFileSync(this.path(name), typeof value === "string" ? value : JSON.stringify(value), { mode: 0o600 });
  }
  api(index) {
    return `http://127.0.0.1:${this.port + 3 * index}`;
  }
  link(index) {
    return `127.0.0.1:${this.port + 3 * index + 1}`;
  }

  start(name, config, variables) {
    const env = { ...process.env, ...variables };
    this.#children.set(name, spawn(this.program, ["node", this.path(config)], { stdio: "ignore", env }));
  }
  async stop(...names) {
    for (const child of names.map((name) => this.#children.get(name)))
      if (child.kill("SIGKILL")) await new Promise((done) => child.on("exit", done));
  }
  run(...args) {
    return new Promise((done) =>
      execFile(this.program, args, { cwd: this.dir, timeout: 120_000 }, (error, out, err) =>
        done({ code: error ? error.code : 0, output: out + err }),
      ),
    );
  }
}

export async function deploy(stage) {
  const { cluster, any } = stage;
  await Promise.all(cluster.nodes.map((node) => cluster.stop(node)));
  const [site, { facts }] = [new Site(cluster), stage.play("deployed")];
  await found(site, facts, any);
  await renew(site, facts);
  facts.over = now();
}

async function found(site, facts, draw) {
  const [token, secret, indexes] = [randomUUID(), randomUUID(), [0, 1, 2]];
  const coordinators = indexes.map((index) => site.link(index));
  const [id, api, listen, shards] = ["ID", "API", "LISTEN", "SHARDS"].map(variable);
  const config = { role: "coordinator", id, data: id, api, listen, shards, coordinators };
  site.write("token", token);
  site.write("secrets", `${randomUUID()}\n${secret}\n`);
  site.write("node.yaml", { ...config, token_file: "token", worker_token_file: "secrets" });
  site.write("intruder.yaml", { ...config, token: secret });
  site.write("worker.yaml", { role: "worker", id: "w", coordinators, token: secret });
  const start = (index, file = "node.yaml") => {
    site.start(index, file, { ID: `c${index}`, API: site.api(index).slice(7), LISTEN: site.link(index), SHARDS: "2" });
    return within(60_000, async () => (await request(`${site.api(index)}/healthz`)).status === 200);
  };
  const init = async (index, patience) =>
    (await site.run("init", "--address", site.api(index), "--token-file", "token", "--retry-for", patience)).code;
  const statuses = () =>
    Promise.all(indexes.map(async (index) => (await request(`${site.api(index)}/v1/cluster`, { token })).json ?? {}));

  facts.unset = await site.run("node", "node.yaml");
  await Promise.all([start(0), start(1)]);
  facts.whileSilent = await init(1, "8s");
  await start(2);
  // The API's requests strike sooner than a command could, so the kill can fall within the founding.
  const hasty = indexes.map((index) => request(`${site.api(index)}/v1/cluster/init`, { method: "POST", token }));
  await sleep(draw.between(0, 4000));
  await site.stop(0);
  await Promise.all([...hasty, start(0)]);
  facts.codes = await Promise.all(indexes.map((index) => init(index, "60s")));
  site.start("worker", "worker.yaml");
  await Promise.all([
    start(3, "intruder.yaml"),
    within(120_000, async () => (await statuses()).every(({ balanced, workers }) => balanced && workers.length)),
  ]);
  const before = await statuses();
  facts.codes.push(await init(2, "60s"));
  await sleep(5000);
  const after = await statuses();
  Object.assign(facts, {
    clusters: [...before, ...after].map((status) => (status.balanced && status.cluster_id) || null),
    shards: after[0].shards?.length,
    members: [...(after[0].coordinators ?? []), ...(after[0].workers ?? [])].map((node) => node.id).sort(),
    atTheApi: (await request(`${site.api(0)}/v1/cluster`, { token: secret })).status,
  });
  await site.stop(...indexes, 3, "worker");
}

async function renew(site, facts) {
  for (const out of ["old", "new"]) await site.run("certs", "--out", out, "node", "127.0.0.1");
  const files = { ca: "ca.pem", cert: "node.pem", key: "node.key" };
  const install = (from, ...names) =>
    names.forEach((name) => copyFileSync(site.path(`${from}/${name}`), site.path(name)));
  const serves = (from) =>
    new Promise((done) => {
      const socket = connect(
        { host: "127.0.0.1", port: site.port, ca: readFileSync(site.path(`${from}/ca.pem`)) },
        () => {
          const { fingerprint } = new X509Certificate(readFileSync(site.path(`${from}/node.pem`)));
          done(socket.getPeerCertificate().fingerprint === fingerprint);
          socket.destroy();
        },
      ).on("error", () => done(false));
    });
  install("old", ...Object.values(files));
  const addresses = { api: site.api(0).slice(7), listen: site.link(0) };
  site.write("tls.yaml", { role: "coordinator", id: "t", data: "t", ...addresses, token_file: "token", tls: files });
  site.start("tls", "tls.yaml");
  await within(60_000, () => serves("old"));
  install("new", files.cert);
  facts.keptOld = !(await within(12_000, async () => !(await serves("old"))));
  install("new", files.key, files.ca);
  facts.tookNew = await within(60_000, () => serves("new"));
  await site.stop("tls");
}

export function judgeDeploying(rule, { facts }) {
  if (!facts.over) return;
  const { unset, whileSilent, codes, clusters, shards, members, atTheApi, keptOld, tookNew } = facts;
  const judge = (name, holds) => rule(name, holds, () => canon(facts));
  judge(VARIABLES, unset.code > 0 && /\b(ID|API|LISTEN|SHARDS)\b/.test(unset.output) && shards === 2);
  judge(INIT, whileSilent === 5 && codes.every((code) => code === 0) && clusters[0] && new Set(clusters).size === 1);
  judge(SECRET, same(members, ["c0", "c1", "c2", "w"]) && atTheApi === 401);
  judge(RENEWAL, keptOld && tookNew);
}

const factsIn = (record) => record.ops.plays.find(({ scene, facts }) => scene === "deployed" && facts.over).facts;

export const FORGERIES = {
  [VARIABLES]: (record) => Object.assign(factsIn(record), { shards: 24 }),
  [INIT]: (record) => factsIn(record).clusters.push("another"),
  [SECRET]: (record) => factsIn(record).members.push("c3"),
  [RENEWAL]: (record) => Object.assign(factsIn(record), { keptOld: false }),
};
