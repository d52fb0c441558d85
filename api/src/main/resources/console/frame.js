// The bar at the top of every page.

import { h } from "./dom.js";
import { holdBanner } from "./hold-banner.js";
import { sectionLink, workflowLink } from "./place.js";
import { signOut } from "./session.js";
import { button } from "./widgets.js";

const SECTIONS = ["Workflows", "Runbooks", "Tools", "Cluster"];

/** @param {Visit} visit @param {{name: string}[]} namespaces */
export function frame(visit, namespaces) {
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
    namespacePicker(visit, namespaces),
    h("nav", { "aria-label": "Sections" }, tabs),
    finder(namespace),
    h("span", "caller", `${caller.name} (${caller.role})`),
    button("Sign out", () => signOut(), "quiet"),
  );
  return [bar, holdBanner(visit)];
}

/** @param {Visit} visit @param {{name: string}[]} namespaces */
function namespacePicker({ namespace, section }, namespaces) {
  const names = new Set([...namespaces.map(({ name }) => name), namespace]);
  const picker = h(
    "select",
    { id: "namespace", "aria-label": "Namespace", title: "Namespace" },
    [...names].map((name) => h("option", { selected: name === namespace }, name)),
  );
  picker.onchange = () => location.assign(sectionLink(picker.value, section));
  return picker;
}

/** @param {string} namespace */
function finder(namespace) {
  const id = h("input", {
    type: "search",
    required: true,
    pattern: "\\s*[A-Za-z0-9][A-Za-z0-9._:\\-]*\\s*",
    placeholder: "Go to workflow id",
    "aria-label": "Go to workflow id",
    "aria-keyshortcuts": "/",
  });
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    location.assign(workflowLink(namespace, id.value.trim()));
  };
  return h("form", { role: "search", onsubmit }, id, h("kbd", {}, "/"));
}
