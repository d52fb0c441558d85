// The emergency controls: holding writes, and switching guessing off.

import { path, send } from "./api.js";
import { ask } from "./dialog.js";
import { h } from "./dom.js";
import { badge, button, field, needing } from "./widgets.js";

/** @param {Visit} visit @param {Level} level */
export function levelName({ namespace }, { level, name }) {
  return level === "cluster" ? "the cluster" : `${level} ${name ?? namespace}`;
}

/** The setting made at exactly this level. @param {Control[]} settings @param {Level} level */
function settingAt(settings, { level, name }) {
  return settings.find((setting) => setting.level === level && setting.name === name);
}

/** @param {Visit} visit @param {Level} level @param {string} control */
function url({ namespace }, { level, name }, control) {
  if (level === "cluster") return `/v1/cluster/${control}`;
  return name ? path(namespace, `${level}s`, name, control) : path(namespace, control);
}

/** @param {Visit} visit @param {Level} level @param {Control | undefined} setting @param {string} label @param {() => void} onclick */
function adminButton(visit, level, setting, label, onclick) {
  const control = button(label, onclick, level.name && "small");
  control.ariaLabel = `${label} (${levelName(visit, level)})`;
  if ((level.level === "cluster" || setting?.by_cluster) && visit.caller.namespace) {
    return Object.assign(control, { disabled: true, title: "Needs an admin token of the whole cluster" });
  }
  return needing(visit.caller, "admin", control);
}

/** @param {Visit} visit @param {Controls} controls @param {Level} level */
export function holdButton(visit, controls, level) {
  const name = levelName(visit, level);
  const held = settingAt(controls.holds, level);
  // A dialog that is left open must not lift or replace a hold that someone sets meanwhile.
  const target = `${url(visit, level, "hold")}?if_held_at=${encodeURIComponent(held?.at ?? "none")}`;
  if (held) {
    return adminButton(visit, level, held, "Release…", () =>
      ask({
        title: `Release the writes of ${name}?`,
        body: h(
          "p",
          {},
          "Every write that waits for this hold goes out now, unless another hold covers it. Cancel first the workflows whose writes you no longer want.",
        ),
        verb: "Release writes",
        danger: true,
        act: () => send("DELETE", target),
      }),
    );
  }
  return adminButton(visit, level, held, "Hold writes…", () => {
    const reason = h("input", { maxLength: 4096 });
    ask({
      title: `Hold the writes of ${name}?`,
      body: [
        h(
          "p",
          {},
          "Reads go on. Writes wait until an admin releases them, and that includes pages. One that is already on its way is not called back.",
        ),
        field("Reason, shown on every page", reason),
      ],
      verb: "Hold writes",
      act: () => send("PUT", target, { reason: reason.value || undefined }),
    });
  });
}

/** @param {Visit} visit @param {Controls} controls @param {Level} level */
export function guessingButton(visit, controls, level) {
  const setting = settingAt(controls.guessing, level);
  const enabled = setting?.enabled === false;
  const verb = enabled ? "Allow guessing" : "Stop guessing";
  const target = url(visit, level, "guessing");
  // A budget that was set at this level outlives the emergency.
  const kept = { budget: setting?.budget, unlimited: setting?.unlimited };
  const plain = enabled && kept.budget === undefined && !kept.unlimited;
  return adminButton(visit, level, setting, `${verb}…`, () =>
    ask({
      title: `${verb} for ${levelName(visit, level)}?`,
      body: h(
        "p",
        {},
        enabled
          ? "Reads may be made early on guesses again, unless another level forbids it."
          : "No more calls are made on guesses. Workflows give the same results, more slowly.",
      ),
      verb,
      act: () => (plain ? send("DELETE", target) : send("PUT", target, { ...kept, enabled })),
    }),
  );
}

/** What is in force at a level, whether it was set there or above. @param {Controls} controls @param {Level} level */
export function controlBadges({ holds, guessing }, level) {
  /** @param {Control} control */
  const applies = (control) =>
    control.level === "cluster" ||
    (control.level === "namespace" && level.level !== "cluster") ||
    settingAt([control], level);
  /** @param {Control} control */
  const origin = (control) => (control.level === level.level ? "" : ` (${control.level})`);
  /** @param {Control} control */
  const describe = (control) => {
    if (control.enabled === false) return badge("warn", `Guessing off${origin(control)}`);
    if (control.unlimited) return badge("bad", `Guard off${origin(control)}`);
    return control.budget !== undefined && badge("plain", `Budget ${control.budget}${origin(control)}`);
  };
  return [
    holds.filter(applies).map((hold) => badge("warn", `Writes held${origin(hold)}`)),
    guessing.filter(applies).map(describe),
  ];
}

/** The badges and both buttons, for a page's heading. @param {Visit} visit @param {Controls} controls @param {Level} level */
export function headingControls(visit, controls, level) {
  return h(
    "div",
    "actions",
    controlBadges(controls, level),
    h("span", { className: "note", "data-key": "level" }, `All of ${levelName(visit, level)}:`),
    h(
      "span",
      { className: "actions", "data-key": "buttons" },
      holdButton(visit, controls, level),
      guessingButton(visit, controls, level),
    ),
  );
}
