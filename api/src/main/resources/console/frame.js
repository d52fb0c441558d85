// The bar at the top of every page.

import { get } from "./api.js";
import { h } from "./dom.js";
import { searchLink } from "./find-page.js";
import { holdBanner } from "./hold-banner.js";
import { keepCurrent } from "./live.js";
import { sectionLink } from "./place.js";
import { signOut } from "./session.js";
import { button } from "./widgets.js";

const SECTIONS = ["Workflows", "Runbooks", "Tools", "Cluster"];

/** @param {Visit} visit */
export function frame(visit) {
  const { caller, namespace } = visit;
  const tabs = SECTIONS.map((title) => {
    const section = title.toLowerCase();
    return h(
      "a",
      { href: sectionLink(namespace, section), "aria-current": section === visit.section && "page" },
      title,
    );
  });
  const bar = h(
    "header",
    "bar",
    h("span", "brand", h("img", { src: "/console/logo.svg", alt: "" }), "Forkline"),
    namespacePicker(visit),
    h("nav", { "aria-label": "Sections" }, tabs),
    finder(namespace),
    h("span", "caller", `${caller.name} (${caller.role})`),
    button("Sign out", () => signOut(), "quiet"),
  );
  return [bar, holdBanner(visit)];
}

/** @param {Visit} visit */
function namespacePicker({ namespace, section, signal: left }) {
  const option = (/** @type {string} */ name) => h("option", { selected: name === namespace }, name);
  const picker = h("select", { id: "namespace", "aria-label": "Namespace", title: "Namespace" }, option(namespace));
  // The list needs a quorum, and the Cluster page must open without one.
  keepCurrent(left, async (signal) => {
    /** @type {{namespaces: {name: string}[], next?: string}} */
    const { namespaces, next } = await get("/v1/namespaces", signal);
    picker.replaceChildren(...[...new Set([...namespaces.map(({ name }) => name), namespace])].map(option));
    if (next) picker.append(h("option", { value: "" }, "Another…"));
    return "ended";
  });
  picker.onchange = () => {
    const name = picker.value || prompt("Go to namespace")?.trim();
    if (name) location.assign(sectionLink(name, section));
    else picker.value = namespace;
  };
  return picker;
}

/** @param {string} namespace */
function finder(namespace) {
  const text = h("input", {
    type: "search",
    required: true,
    autocapitalize: "none",
    placeholder: "Service, label or id",
    "aria-label": "Service, label or id",
    "aria-keyshortcuts": "/",
  });
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    location.assign(searchLink(namespace, text.value));
  };
  return h("form", { role: "search", onsubmit }, text, h("kbd", {}, "/"));
}
