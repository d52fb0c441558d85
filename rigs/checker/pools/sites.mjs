// The pools' workers. No fault is aimed at them, but they lose their links with the coordinators.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, existsSync, mkdirSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { SERVERS } from "../ops/workload.mjs";
import { now, sleep } from "../util.mjs";

const SCRIPT = fileURLToPath(new URL("act.sh", import.meta.url));

export class Sites {
  tokens = {};
  #workers = [];

  constructor(cluster) {
    Object.assign(this, { cluster, dir: join(cluster.dir, "..", "sites") });
    mkdirSync(join(this.dir, "runs"), { recursive: true });
    process.on("exit", () => this.#workers.forEach(({ child }) => child.kill("SIGKILL")));
  }

  /** A token whose answer was lost is never shown again, so that pool is made anew. */
  async create(p, pool) {
    while (!p.stopped) {
      this.tokens[pool] = (await p.change("pool", "PUT", `/pools/${pool}`, { body: {} })).json?.token;
      if (this.tokens[pool]) return;
      await p.change("pool", "DELETE", `/pools/${pool}`);
    }
  }

  /** Runs a worker in each of these pools until `stop`. After a change of members, it is drained and given the new list. */
  async run(pools) {
    for (let known; !this.stopped; await sleep(1000)) {
      const connect = this.cluster.coordinators.map(({ api }) => api);
      if (connect.join() === known) continue;
      known = connect.join();
      await this.#drain();
      if (!this.stopped) this.#workers = pools.map((pool) => this.#start(pool, connect));
    }
  }

  stop() {
    this.stopped = true;
    return this.#drain();
  }

  #drain() {
    this.#workers.filter(({ child }) => !child.killed).forEach(({ child }) => child.kill());
    return Promise.all(this.#workers.map(({ exited }) => exited));
  }

  #start(pool, connect) {
    const command = (effect) => ({ effect, run: [SCRIPT], env: { POOL: pool }, failed: [5] });
    const config = {
      role: "worker",
      connect,
      token_file: `${pool}.token`,
      commands: { look: command("read"), act: command("write") },
      ...(pool === "east" && { allow: [`127.0.0.1:${this.cluster.options.port + SERVERS.main}`] }),
    };
    const file = (kind) => join(this.dir, `${pool}.${kind}`);
    writeFileSync(file("token"), this.tokens[pool], { mode: 0o600 });
    writeFileSync(file("yaml"), JSON.stringify(config));
    const log = openSync(file("out"), "a");
    const child = spawn("nice", ["-n", "10", this.cluster.program, "node", file("yaml")], {
      stdio: ["ignore", log, log],
      env: { ...process.env, FORKLINE_PRIVATE: "the worker's own" },
    });
    closeSync(log);
    const exited = once(child, "exit").then(([code, signal]) => {
      if (!child.killed) this.cluster.crashes.push({ node: pool, code: code ?? signal, at: now() });
    });
    return { child, exited };
  }

  /** What the script has noted of a workflow. */
  runsOf(id) {
    const file = join(this.dir, "runs", id);
    const lines = existsSync(file) ? readFileSync(file, "utf8").split("\n").filter(Boolean) : [];
    return lines.map((line) => line.split(" ")).map(([pool, step, guess]) => ({ pool, step, guess: guess === "true" }));
  }

  /** Whether the process that this workflow's script started is still there. */
  hasChild(id) {
    try {
      const pid = Number(readFileSync(join(this.dir, "runs", `${id}.child`), "utf8"));
      return readFileSync(`/proc/${pid}/cmdline`, "utf8") === ["sleep", "59", ""].join("\0");
    } catch {
      return false;
    }
  }
}
