// A real Prometheus and a real Kubernetes API server, which know six services. Each always has the same cause.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { request } from "node:https";
import { tmpdir } from "node:os";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

export const SERVICES = ["cart", "checkout", "search", "payments", "catalog", "login"];
const upstreamOf = (i, rank = 0) => SERVICES[(i + 1 + ((i + rank) % 3)) % SERVICES.length];

/** Every number moves between scrapes, as live ones do. */
function metrics() {
  const gauge = (name, labels, value) => `${name}{${labels}} ${value * (1 + Math.random() / 20)}\n`;
  const of = (service, i) => [
    gauge("restarts", `pod="${service}-pod",container="app-${service}"`, 3 + 4 * i),
    gauge("memory_ratio", `pod="${service}-pod",container="app-${service}"`, i % 2 ? 0.94 : 0.4),
    gauge("volume_used_ratio", `claim="${service}-data"`, 0.86 + i / 100),
    gauge("volume_growth", `volume="pv-${service}"`, i % 3 ? 200 : 9000),
    gauge("cpu_ratio", `deployment="${service}"`, i % 2 ? 0.5 : 0.92),
    gauge("node_load", `node="node-${i}"`, i % 3 ? 2 : 30),
    gauge("burn_rate", `service="${service}"`, 15 + i),
    ...[0, 1, 2].map((rank) =>
      gauge("errors", `service="${service}",upstream="${upstreamOf(i, rank)}"`, 90 / 3 ** rank),
    ),
  ];
  return SERVICES.flatMap(of).join("");
}

async function populate(create) {
  await create("/api/v1/namespaces", { metadata: { name: "shop" } });
  const [core, apps] = ["/api/v1/namespaces/shop", "/apis/apps/v1/namespaces/shop"];
  await create(`${core}/serviceaccounts`, { metadata: { name: "default" } });
  for (const [i, name] of SERVICES.entries()) {
    const labels = { app: name };
    const spec = { nodeName: `node-${i}`, containers: [{ name: `app-${name}`, image: `${name}:1.${i}` }] };
    const pods = { replicas: 1, selector: { matchLabels: labels }, template: { metadata: { labels }, spec } };
    const ownedBy = ({ apiVersion, kind, metadata }) => [{ apiVersion, kind, name: metadata.name, uid: metadata.uid }];
    const deployment = await create(`${apps}/deployments`, { metadata: { name }, spec: pods });
    const set = await create(`${apps}/replicasets`, {
      metadata: { name: `${name}-${7 * i + 31}f`, ownerReferences: ownedBy(deployment) },
      spec: pods,
    });
    const pod = await create(`${core}/pods`, {
      metadata: { name: `${name}-pod`, labels, ownerReferences: ownedBy(set) },
      spec,
    });
    await create(`${core}/events`, {
      metadata: { name },
      involvedObject: { kind: "Pod", namespace: "shop", name: pod.metadata.name, uid: pod.metadata.uid },
      reason: i % 2 ? "OOMKilled" : "BackOff",
    });
    await create("/api/v1/nodes", { metadata: { name: `node-${i}`, labels: { zone: `zone-${i % 3}` } } });
    const volume = { accessModes: ["ReadWriteOnce"], storageClassName: `class-${name}` };
    await create("/apis/storage.k8s.io/v1/storageclasses", {
      metadata: { name: volume.storageClassName },
      provisioner: "example.com/disk",
      allowVolumeExpansion: i % 2 === 0,
    });
    await create("/api/v1/persistentvolumes", {
      metadata: { name: `pv-${name}` },
      spec: { ...volume, capacity: { storage: `${i + 1}Gi` }, hostPath: { path: `/${name}` } },
    });
    await create(`${core}/persistentvolumeclaims`, {
      metadata: { name: `${name}-data`, labels },
      spec: { ...volume, volumeName: `pv-${name}`, resources: { requests: { storage: "1Gi" } } },
    });
    await create("/apis/autoscaling/v2/namespaces/shop/horizontalpodautoscalers", {
      metadata: { name: `${name}-hpa` },
      spec: { maxReplicas: 4 + i, scaleTargetRef: { apiVersion: "apps/v1", kind: "Deployment", name } },
    });
  }
}

async function until(what, holds) {
  for (const end = Date.now() + 120_000; !(await holds().catch(() => false)); await sleep(300)) {
    assert(Date.now() < end, `${what} did not start`);
  }
}

/** Takes four ports from `port` on, and gives the options of a request to each server. They end with this process. */
export async function startServers(kubernetesBin, port) {
  const cwd = mkdtempSync(`${tmpdir()}/forkline-real-tools-`);
  const children = [];
  const serve = (program, ...flags) => children.push(spawn(program, flags, { cwd, stdio: "ignore" }));
  process.on("exit", () => {
    for (const child of children) child.kill("SIGKILL");
    rmSync(cwd, { recursive: true, force: true, maxRetries: 5 });
  });
  for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(130));

  const exporter = createServer((_, response) => response.end(metrics()));
  await once(exporter.listen(0, "127.0.0.1"), "listening");
  const targets = [`127.0.0.1:${exporter.address().port}`];
  const scrapes = [{ job_name: "shop", scrape_interval: "5s", static_configs: [{ targets }] }];
  writeFileSync(`${cwd}/prometheus.yml`, JSON.stringify({ scrape_configs: scrapes }));
  serve(
    "prometheus",
    "--config.file=prometheus.yml",
    "--storage.tsdb.path=tsdb",
    `--web.listen-address=127.0.0.1:${port}`,
  );

  const [etcd, peer] = [1, 2].map((offset) => `http://127.0.0.1:${port + offset}`);
  const certificate =
    "req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=kube -addext subjectAltName=IP:127.0.0.1";
  execFileSync("openssl", certificate.split(" "), { cwd, stdio: "ignore" });
  writeFileSync(`${cwd}/tokens.csv`, "admin-token,admin,1,system:masters\n");
  serve(
    `${kubernetesBin}/etcd`,
    ...["--data-dir=etcd", `--listen-client-urls=${etcd}`, `--advertise-client-urls=${etcd}`],
    ...[`--listen-peer-urls=${peer}`, `--initial-advertise-peer-urls=${peer}`, `--initial-cluster=default=${peer}`],
  );
  serve(
    `${kubernetesBin}/kube-apiserver`,
    ...[
      `--etcd-servers=${etcd}`,
      "--bind-address=127.0.0.1",
      "--advertise-address=127.0.0.1",
      `--secure-port=${port + 3}`,
    ],
    ...["--endpoint-reconciler-type=none", "--cert-dir=.", "--tls-cert-file=cert", "--tls-private-key-file=key"],
    ...["--token-auth-file=tokens.csv", "--authorization-mode=RBAC", "--service-cluster-ip-range=10.96.0.0/24"],
    ...["--service-account-issuer=kube", "--service-account-key-file=cert", "--service-account-signing-key-file=key"],
  );

  const headers = { authorization: "Bearer admin-token" };
  const kubernetes = { host: "127.0.0.1", port: port + 3, ca: readFileSync(`${cwd}/cert`), headers };
  async function send(method, path, body) {
    const options = { ...kubernetes, method, path, headers: { ...headers, "content-type": "application/json" } };
    const [response] = await once(request(options).end(body && JSON.stringify(body)), "response");
    const answer = await text(response);
    assert(response.statusCode < 300, answer);
    return answer;
  }
  await until("Kubernetes", () => send("GET", "/readyz"));
  await populate(async (path, object) => JSON.parse(await send("POST", path, object)));
  const scraped = async () =>
    (await (await fetch(`http://127.0.0.1:${port}/api/v1/query?query=errors`)).json()).data.result.length;
  await until("Prometheus", scraped);
  return { kubernetes, prometheus: { host: "127.0.0.1", port } };
}
