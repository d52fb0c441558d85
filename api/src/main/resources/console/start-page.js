// Starts a workflow, from a form that is made of its runbook's inputs.

import { findWorkflow, get, path, send } from "./api.js";
import { ask } from "./dialog.js";
import { h, update } from "./dom.js";
import { inputFields } from "./input-fields.js";
import { members } from "./json.js";
import { keepCurrent } from "./live.js";
import { payload } from "./payload.js";
import { lastList, runbookLink, startLink, workflowLink } from "./place.js";
import { callout, card, empty, field, heading, link, needing, note, table, when } from "./widgets.js";

/** From this format on, a submission may name its version. */
const FORMAT_OF_VERSIONS = 4;

/** @param {Visit} visit */
export function startPage(visit) {
  const { namespace, id: name, query } = visit;
  const body = h("div", "stack narrow");
  const notice = keepCurrent(visit.signal, async (signal) => {
    if (!name) {
      update(body, choice(namespace, (await get(path(namespace, "runbooks"), signal)).runbooks));
      return "ended";
    }
    const [version, like] = [query.get("version"), query.get("like")];
    const [runbook, { tools }, { format }, earlier] = await Promise.all([
      get(`${path(namespace, "runbooks", name)}?${new URLSearchParams(version ? { version } : {})}`, signal),
      get(path(namespace, "tools"), signal),
      get(path(namespace), signal),
      like ? findWorkflow(namespace, like, signal) : undefined,
    ]);
    update(
      body,
      caution(runbook, earlier),
      form(visit, runbook, consequence(runbook, tools), format >= FORMAT_OF_VERSIONS, earlier),
    );
    return "ended";
  });
  const back = name ? link(runbookLink(namespace, name), `← ${name}`) : link(lastList(namespace), "← Workflows");
  return [h("nav", "crumbs", back), heading(name ? `Start ${name}` : "Start a workflow"), notice, body];
}

/** @param {string} namespace @param {Definition[]} runbooks */
function choice(namespace, runbooks) {
  if (runbooks.length === 0)
    return empty("No runbooks yet", "Define some with ", h("code", {}, "forkline apply FILE"), ".");
  return card(
    "Choose its runbook",
    table(runbooks, ({ name }) => name, [
      ["Runbook", ({ name }) => link(startLink(namespace, name), name), "name"],
      ["Changed", ({ changed_at, changed_by }) => [when(changed_at), ` by ${changed_by}`], "wide"],
    ]),
  );
}

/** Only the latest version names its tools. @param {Definition} runbook @param {Workflow} [earlier] */
function caution({ version, tools }, earlier) {
  if (!tools) return callout("warn", `Version ${version} is not the latest`, h("p", {}, "Only an admin may start it."));
  return (
    earlier &&
    callout(
      "plain",
      `Filled in from ${earlier.id}`,
      h(
        "p",
        {},
        "The new workflow begins at the first step, so it can repeat that one's writes. ",
        earlier.runbook_version !== version && `It runs version ${version}, which that one did not.`,
      ),
    )
  );
}

/** @param {Definition} runbook @param {Definition[]} tools */
function consequence(runbook, tools) {
  if (!runbook.tools) return "Its writes are real.";
  const writes = tools.filter(({ name, effect }) => effect === "write" && runbook.tools?.includes(name));
  return writes.length > 0
    ? `It may write to ${writes.map(({ name }) => `“${name}”`).join(", ")}.`
    : "It makes no write.";
}

/**
 * The id is chosen before anything is sent, so that a second try cannot start a second workflow.
 * @param {Visit} visit @param {Definition} runbook @param {string} writes
 * @param {boolean} pinned whether to name the version that the form is made of
 * @param {Workflow} [earlier]
 */
function form({ namespace, caller }, { name, version, document }, writes, pinned, earlier) {
  const parts = members(document);
  const inputs = inputFields(members(parts.get("inputs")), earlier?.input);
  const own = Object.entries(earlier?.labels ?? {}).filter(([label]) => !members(parts.get("labels")).has(label));
  const labels = h("textarea", {
    name: "labels",
    rows: 1,
    placeholder: "incident=INC-4711",
    autocapitalize: "none",
    spellcheck: false,
    value: own.map((label) => label.join("=")).join("\n"),
  });
  const id = h("input", {
    name: "workflow",
    required: true,
    pattern: "[A-Za-z0-9][A-Za-z0-9._:\\-]{0,199}",
    spellcheck: false,
    value: freshId(name),
  });
  const priority = h(
    "select",
    {},
    ["high", "normal", "low"].map((word) => h("option", { selected: word === (earlier?.priority ?? "normal") }, word)),
  );
  const failure = h("p", { className: "failure", role: "alert" });
  const start = needing(caller, "run", h("button", "primary", "Start…"));
  const rehearse = needing(caller, "run", h("button", {}, "Dry run…"));

  /** @param {boolean} dry */
  function confirm(dry) {
    const input = inputs.read();
    const known = JSON.stringify({
      runbook: name,
      version: pinned ? version : undefined,
      labels: readLabels(labels.value),
      priority: priority.value,
      dry_run: dry,
    });
    const workflow = id.value;
    ask({
      title: `${dry ? "Try" : "Start"} ${name}, version ${version}?`,
      body: [
        h("div", "sent", payload(input, "input")),
        h("p", {}, dry ? "Its reads are real. It stops at the first write, and shows it." : writes),
      ],
      verb: dry ? "Start dry run" : "Start workflow",
      act: async () => {
        await send("PUT", path(namespace, "workflows", workflow), `${known.slice(0, -1)},"input":${input}}`);
        location.assign(workflowLink(namespace, workflow));
      },
    });
  }

  /** @param {SubmitEvent} event */
  function onsubmit(event) {
    event.preventDefault();
    try {
      confirm(event.submitter === rehearse);
      update(failure);
    } catch (error) {
      update(failure, error instanceof Error && error.message);
    }
  }

  return h(
    "form",
    { className: "stack", onsubmit },
    h("p", "description", JSON.parse(parts.get("description") ?? '""')),
    card("Input", h("div", "fields", inputs.body)),
    card(
      "Options",
      h(
        "div",
        "fields",
        field("More labels, one NAME=VALUE on each line", labels),
        h("div", "pair", field("Workflow id", id), field("Priority", priority)),
      ),
    ),
    failure,
    h(
      "div",
      "actions",
      start,
      rehearse,
      start.disabled && note(`This needs the role run, and you have ${caller.role}.`),
    ),
  );
}

/** @param {string} text */
function readLabels(text) {
  const labels = new Map();
  for (const line of text.split("\n").filter((each) => each.trim())) {
    const [, name, value] = /^([^=]+?)\s*=\s*(.*)$/.exec(line.trim()) ?? [];
    if (!name) throw new Error(`Write the label “${line}” as NAME=VALUE.`);
    if (labels.has(name)) throw new Error(`The label “${name}” is given twice.`);
    labels.set(name, value);
  }
  return labels.size > 0 ? Object.fromEntries(labels) : undefined;
}

/** @param {string} runbook */
function freshId(runbook) {
  const digits = [...crypto.getRandomValues(new Uint8Array(6))].map((byte) => byte.toString(16).padStart(2, "0"));
  return `${runbook}-${digits.join("")}`;
}
