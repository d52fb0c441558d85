// Times submit, get, events, list and a command, on small and large workflows. It prints medians and maxima.
// Usage: node rigs/bench/interfaces.mjs DIRECTORY [LAUNCHER]   on a new local cluster

import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { connect } from "./api.mjs";

const [directory, launcher = new URL("../../bin/forkline", import.meta.url).pathname] = process.argv.slice(2);
const api = connect(directory);
const noise = (bytes) => randomBytes(bytes / 2).toString("hex");

const server = createServer(async (request, response) => {
  const { bytes } = JSON.parse(await text(request));
  response.setHeader("content-type", "application/json").end(JSON.stringify({ text: noise(bytes) }));
});
await once(server.listen(0, "127.0.0.1"), "listening");

const read = (i, bytes) => ({
  id: `r${i}`,
  tool: "echo",
  args: { bytes, after: i ? `\${{ steps.r${i - 1}.text }}` : "" },
});
const RUNBOOKS = {
  small: [read(0, 100)],
  "large-reply": [read(0, 2_000_000)],
  "long-chain": Array.from({ length: 2000 }, (_, i) => read(i, 16)),
};
await api.define("timed", [
  { kind: "tool", name: "echo", effect: "read", url: `http://127.0.0.1:${server.address().port}/` },
  ...Object.entries(RUNBOOKS).map(([name, steps]) => ({ kind: "runbook", name, steps })),
]);

/** As many untimed rounds go first, for the compiler. */
async function time(name, rounds, action) {
  const times = [];
  for (let round = 0; round < 2 * rounds; round++) {
    const began = performance.now();
    await action(round);
    if (round >= rounds) times.push(performance.now() - began);
  }
  times.sort((a, b) => a - b);
  console.log(`${name}: ${times[times.length >> 1].toFixed(1)}, at most ${times.at(-1).toFixed(0)} ms`);
}

const submit = (id, input) => api.ask("PUT", `timed/workflows/${id}`, { runbook: "small", input });
await time("submit", 300, (round) => submit(`s${round}`, {}));
await time("submit 200 KB", 25, (round) => submit(`l${round}`, { text: noise(200_000) }));
await time("run long-chain", 3, (round) => api.run("timed", `c${round}`, { runbook: "long-chain" }));
for (const runbook of Object.keys(RUNBOOKS)) {
  await api.run("timed", runbook, { runbook });
  await time(`get ${runbook}`, 50, () => api.ask("GET", `timed/workflows/${runbook}`));
  await time(`events ${runbook}`, 25, () => api.ask("GET", `timed/workflows/${runbook}/events`));
}
for (const limit of [50, 400]) await time(`list ${limit}`, 50, () => api.ask("GET", `timed/workflows?limit=${limit}`));
for (const words of [["list"], ["get", "large-reply"]]) {
  const command = [...words, "--dir", directory, "-n", "timed"];
  await time(`forkline ${words.join(" ")}`, 7, () => execFileSync(launcher, command, { stdio: "ignore" }));
}
server.close();
server.closeAllConnections();
