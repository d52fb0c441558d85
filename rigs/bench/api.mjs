// The API of a running local cluster, for scripts that time it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

/** Its requests go to each coordinator in turn, give the answer's text, and throw on any failure. */
export function connect(directory) {
  const { token, nodes } = JSON.parse(readFileSync(`${directory}/cluster.json`, "utf8"));
  const addresses = nodes.flatMap((node) => node.api ?? []);
  let turn = 0;
  async function ask(method, path, body) {
    const url = `${addresses[turn++ % addresses.length]}/v1/namespaces/${path}`;
    const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
    const response = await fetch(url, { method, headers, body: body && JSON.stringify(body) });
    const text = await response.text();
    assert(response.ok, `${method} ${path}: ${response.status} ${text.slice(0, 400)}`);
    return text;
  }
  return {
    ask,
    async define(namespace, documents) {
      await ask("PUT", namespace, {});
      for (const document of documents) await ask("PUT", `${namespace}/${document.kind}s/${document.name}`, document);
    },
    /** Gives the workflow once it has completed. */
    async run(namespace, id, submission) {
      await ask("PUT", `${namespace}/workflows/${id}`, submission);
      const text = await ask("GET", `${namespace}/workflows/${id}?wait=60s`);
      const workflow = JSON.parse(text);
      assert.equal(workflow.status, "completed", text.slice(0, 2000));
      return workflow;
    },
  };
}
