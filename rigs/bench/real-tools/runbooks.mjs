// Four runbooks in the manner of kube-prometheus's: five or six reads, and then a page.

const cel = (source) => `\${{ ${source} }}`;
const SERVICE = cel("input.service");
const query = (id, promql) => ({ id, tool: "prometheus", args: { query: promql } });
const get = (id, kind, name) => ({ id, tool: kind, args: { name } });
const list = (id, kind, args) => ({ id, tool: "list", args: { kind, ...args } });
const over = (step, bound) => `double(steps.${step}[0].value[1]) > ${bound.toFixed(2)}`;
const page = (...facts) => ({ id: "page", tool: "page", args: { service: SERVICE, facts: facts.map(cel) } });
const owner = (step) => cel(`steps.${step}.metadata.ownerReferences[0].name`);
const CONTAINER = `{pod="${SERVICE}-pod",container="${cel("steps.pod.spec.containers[0].name")}"}`;
const CULPRIT = cel("steps.worst[0].metric.upstream");

export const RUNBOOKS = {
  "crash-loop": [
    get("pod", "pod", `${SERVICE}-pod`),
    list("events", "events", { fields: `involvedObject.uid=${cel("steps.pod.metadata.uid")}` }),
    query("restarts", `restarts${CONTAINER}`),
    query("memory", `memory_ratio${CONTAINER}`),
    get("set", "replica-set", owner("pod")),
    get("deployment", "deployment", owner("set")),
    page("steps.events[0].reason", over("restarts", 10), over("memory", 0.9), "steps.deployment.metadata.name"),
  ],
  "disk-filling": [
    query("used", `volume_used_ratio{claim="${SERVICE}-data"}`),
    get("claim", "claim", `${SERVICE}-data`),
    get("volume", "volume", cel("steps.claim.spec.volumeName")),
    query("growth", `volume_growth{volume="${cel("steps.volume.metadata.name")}"}`),
    get("storage", "storage-class", cel("steps.volume.spec.storageClassName")),
    list("pods", "pods", { labels: `app=${cel("steps.claim.metadata.labels.app")}` }),
    page(over("used", 0.85), over("growth", 1000), "steps.storage.allowVolumeExpansion", "steps.pods[0].metadata.name"),
  ],
  "autoscaler-at-its-limit": [
    get("scaler", "autoscaler", `${SERVICE}-hpa`),
    get("deployment", "deployment", cel("steps.scaler.spec.scaleTargetRef.name")),
    query("cpu", `cpu_ratio{deployment="${cel("steps.deployment.metadata.name")}"}`),
    list("pods", "pods", { labels: `app=${cel("steps.deployment.spec.selector.matchLabels.app")}` }),
    get("node", "node", cel("steps.pods[0].spec.nodeName")),
    query("load", `node_load{node="${cel("steps.node.metadata.name")}"}`),
    page("steps.scaler.spec.maxReplicas", over("cpu", 0.9), "steps.node.metadata.labels.zone", over("load", 10)),
  ],
  "error-budget": [
    query("burn", `burn_rate{service="${SERVICE}"}`),
    query("worst", `topk(1, errors{service="${SERVICE}"})`),
    query("deeper", `topk(1, errors{service="${CULPRIT}"})`),
    get("deployment", "deployment", CULPRIT),
    query("cpu", `cpu_ratio{deployment="${cel("steps.deeper[0].metric.upstream")}"}`),
    page(over("burn", 14), "steps.deployment.spec.template.spec.containers[0].image", over("cpu", 0.9)),
  ],
};

const OBJECTS = {
  pod: "/api/v1/namespaces/shop/pods",
  claim: "/api/v1/namespaces/shop/persistentvolumeclaims",
  volume: "/api/v1/persistentvolumes",
  node: "/api/v1/nodes",
  "storage-class": "/apis/storage.k8s.io/v1/storageclasses",
  "replica-set": "/apis/apps/v1/namespaces/shop/replicasets",
  deployment: "/apis/apps/v1/namespaces/shop/deployments",
  autoscaler: "/apis/autoscaling/v2/namespaces/shop/horizontalpodautoscalers",
};

/** Every read is a GET, with the fields in `declared` added. */
export function documents(urls, declared) {
  const read = (name, url, path, more) => ({
    kind: "tool",
    name,
    effect: "read",
    method: "GET",
    url,
    path,
    ...more,
    ...declared,
  });
  return [
    read("prometheus", urls.prometheus, "/api/v1/query", {
      query: { query: cel("args.query") },
      output: "body.data.result",
    }),
    read("list", urls.kubernetes, `/api/v1/namespaces/shop/${cel("args.kind")}`, {
      query: { labelSelector: cel("args.?labels"), fieldSelector: cel("args.?fields") },
      output: "body.items",
    }),
    ...Object.entries(OBJECTS).map(([name, path]) => read(name, urls.kubernetes, `${path}/${cel("args.name")}`)),
    { kind: "tool", name: "page", effect: "write", url: urls.pager },
    ...Object.entries(RUNBOOKS).map(([name, steps]) => ({ kind: "runbook", name, steps })),
  ];
}
