// A customer's network: one worker of a pool, which reaches the coordinators through a load balancer that can be cut.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, mkdirSync, openSync, writeFileSync } from "node:fs";
import net from "node:net";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { SERVERS, urlOf } from "../ops/workload.mjs";

const running = new Set();
process.on("exit", () => running.forEach((child) => child.kill("SIGKILL")));

export class Site {
  #sockets = new Set();
  #balancer = net.createServer({ noDelay: true }, (near) => this.#forward(near));
  #isCut = false;

  /** Each of its calls shows `name`. */
  constructor(stage, name) {
    Object.assign(this, { stage, name, dir: join(stage.cluster.dir, "sites", name) });
  }

  async open(token) {
    const { port } = this.stage.options;
    await once(this.#balancer.listen(0, "127.0.0.1"), "listening");
    const run = [process.execPath, fileURLToPath(new URL("command.mjs", import.meta.url)), urlOf(port, "/plain/run")];
    const config = {
      role: "worker",
      id: "w0",
      connect: [`http://127.0.0.1:${this.#balancer.address().port}`],
      token_file: "token",
      secrets: "secrets",
      allow: [`127.0.0.1:${port + SERVERS.main}`],
      commands: { change: { effect: "write", run, failed: [5], env: { SITE: this.name } } },
    };
    mkdirSync(join(this.dir, "secrets"), { recursive: true });
    const files = { token, "secrets/SITE": this.name, "worker.yaml": JSON.stringify(config) };
    for (const [name, text] of Object.entries(files)) writeFileSync(join(this.dir, name), text, { mode: 0o600 });
    this.start();
  }

  start() {
    const log = openSync(join(this.dir, "worker.out"), "a");
    const child = spawn("nice", ["-n", "10", this.stage.cluster.program, "node", join(this.dir, "worker.yaml")], {
      stdio: ["ignore", log, log],
      env: { ...process.env, FORKLINE_PRIVATE: "not for commands" },
    });
    closeSync(log);
    running.add(child);
    Object.assign(this, { child, exited: once(child, "exit").then(() => running.delete(child)) });
  }

  stop(signal) {
    this.child?.kill(signal);
    return this.exited;
  }

  /** As on a real network, what is sent meanwhile arrives late. */
  cut(isCut) {
    this.#isCut = isCut;
    this.#sockets.forEach((socket) => (isCut ? socket.pause() : socket.resume()));
  }

  async close() {
    await this.stop("SIGKILL");
    this.#sockets.forEach((socket) => socket.destroy());
    this.#balancer.close();
  }

  #forward(near) {
    const { api } = this.stage.any.pick(this.stage.cluster.coordinators);
    const far = net.connect({ host: "127.0.0.1", port: Number(new URL(api).port), noDelay: true });
    for (const [from, to] of [
      [near, far],
      [far, near],
    ]) {
      this.#sockets.add(from);
      from
        .on("data", (bytes) => to.write(bytes))
        .on("error", () => {})
        .on("close", () => {
          this.#sockets.delete(from);
          to.end();
        });
      if (this.#isCut) from.pause();
    }
  }
}
