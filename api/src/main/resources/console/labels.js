// Labels, each of which leads to the workflows that have it.

import { h } from "./dom.js";
import { clip } from "./format.js";
import { sectionLink } from "./place.js";

/** The first page of the list, with this label among its filters. @param {string} namespace @param {string} label @param {URLSearchParams} [query] */
export function labelLink(namespace, label, query) {
  return sectionLink(namespace, "workflows", [...without(label, query), ["label", label]]);
}

/** @param {string} label @param {URLSearchParams} [query] */
function without(label, query) {
  return [...(query ?? [])].filter(([name, value]) => name !== "cursor" && !(name === "label" && value === label));
}

/** @param {string} namespace @param {Labels} [labels] @param {URLSearchParams} [query] that of the list that they are in */
export function labelChips(namespace, labels, query) {
  const chips = Object.entries(labels ?? {}).map(([name, value]) =>
    h(
      "a",
      { className: "chip", href: labelLink(namespace, `${name}=${value}`, query) },
      h("span", {}, `${name}=`),
      query ? clip(value, 40) : value,
    ),
  );
  return chips.length > 0 && h("div", "chips", chips);
}

/** The labels that a list is filtered by. A click takes one away. @param {Place} list */
export function chosenLabels({ namespace, query }) {
  const chips = query.getAll("label").map((label) =>
    h(
      "a",
      {
        className: "chip chosen",
        href: sectionLink(namespace, "workflows", without(label, query)),
        title: "Remove this filter",
      },
      label,
    ),
  );
  return chips.length > 0 && h("div", "chips", chips);
}
