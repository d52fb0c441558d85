// Finds out what a bare word is: a workflow's id, or the value of some label.

import { findWorkflow, get, path } from "./api.js";
import { h, update } from "./dom.js";
import { labelChips, labelLink } from "./labels.js";
import { keepCurrent } from "./live.js";
import { sectionLink, workflowLink } from "./place.js";
import { callout, empty, heading } from "./widgets.js";

const WORKFLOW_ID = /^[A-Za-z0-9][A-Za-z0-9._:-]{0,199}$/;
const ROWS_SAMPLED = 200;
/** Each costs a listing. */
const MAX_NAMES = 16;

/** Where a search leads. @param {string} namespace @param {string} text @param {URLSearchParams} [filters] */
export function searchLink(namespace, text, filters) {
  const [, name, value] = /^([A-Za-z][\w-]*)\s*=\s*(.*)$/.exec(text.trim()) ?? [];
  return name ? labelLink(namespace, `${name}=${value}`, filters) : sectionLink(namespace, "find", { q: text.trim() });
}

/** @param {Visit} visit */
export function findPage({ namespace, query, signal: left }) {
  const word = query.get("q") ?? "";
  const result = h("div", "stack");
  const notice = keepCurrent(left, async (signal) => {
    if (WORKFLOW_ID.test(word) && (await findWorkflow(namespace, word, signal))) {
      location.replace(workflowLink(namespace, word));
      return "ended";
    }
    const tried = await usualNames(namespace, signal);
    const found = [];
    for (const name of tried) {
      if ((await rows(namespace, { label: `${name}=${word}`, limit: "1" }, signal)).length > 0) found.push(name);
    }
    if (found.length === 1) location.replace(labelLink(namespace, `${found[0]}=${word}`));
    else if (found.length > 1)
      update(
        result,
        callout(
          "plain",
          "Several labels have this value",
          labelChips(namespace, Object.fromEntries(found.map((name) => [name, word]))),
        ),
      );
    else
      update(
        result,
        empty(
          "Nothing was found",
          `No workflow has this as its id, or as its ${tried.join(" or ")}. For another label, search for `,
          h("code", {}, `NAME=${word}`),
          ".",
        ),
      );
    return "ended";
  });
  return [heading(`“${word}”`), notice, result];
}

/** The names of the latest workflows' labels. @param {string} namespace @param {AbortSignal} signal */
async function usualNames(namespace, signal) {
  const latest = await rows(namespace, { limit: String(ROWS_SAMPLED) }, signal);
  return [...new Set(["service", ...latest.flatMap(({ labels }) => Object.keys(labels ?? {}))])].slice(0, MAX_NAMES);
}

/** @param {string} namespace @param {Record<string, string>} query @param {AbortSignal} signal @returns {Promise<Summary[]>} */
async function rows(namespace, query, signal) {
  return (await get(`${path(namespace, "workflows")}?${new URLSearchParams(query)}`, signal)).workflows;
}
