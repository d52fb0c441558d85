// Where the reader is. It is all in the address, so that any view can be pasted into a chat.

/** @param {string} home the namespace for an address that names none @returns {Place} */
export function here(home) {
  const [route, query] = location.hash.slice(2).split("?");
  // No name or id needs escaping, except by tools that escape a colon anyway.
  const [namespace, section, id] = route.replace(/%3A/gi, ":").split("/");
  return {
    namespace: namespace || home,
    section: section || "workflows",
    id: id || undefined,
    query: new URLSearchParams(query),
  };
}

/** @param {string} namespace @param {string} section @param {Record<string, string> | string[][]} [query] */
export function sectionLink(namespace, section, query = {}) {
  const given = String(new URLSearchParams([...new URLSearchParams(query)].filter(([, value]) => value)));
  return `#/${namespace}/${section}${given && `?${given}`}`;
}

/** @param {string} namespace @param {string} id */
export function workflowLink(namespace, id) {
  return `#/${namespace}/workflows/${encodeURIComponent(id)}`;
}

/** @param {string} namespace @param {string} name @param {number} [version] */
export function runbookLink(namespace, name, version) {
  return sectionLink(namespace, `runbooks/${name}`, { version: String(version ?? "") });
}

/** @param {string} namespace @param {string} runbook @param {{version?: string, like?: string}} [query] */
export function startLink(namespace, runbook, query) {
  return sectionLink(namespace, `start/${runbook}`, query);
}

/** @param {Place} list */
export function rememberList({ namespace, query }) {
  sessionStorage.setItem(`list/${namespace}`, String(query));
}

/** The list, with the filters that this tab saw last. @param {string} namespace */
export function lastList(namespace) {
  return sectionLink(namespace, "workflows", [
    ...new URLSearchParams(sessionStorage.getItem(`list/${namespace}`) ?? ""),
  ]);
}
