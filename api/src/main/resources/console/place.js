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

/** @param {string} namespace @param {string} section @param {Record<string, string>} [query] */
export function sectionLink(namespace, section, query = {}) {
  const given = String(new URLSearchParams(Object.entries(query).filter(([, value]) => value)));
  return `#/${namespace}/${section}${given && `?${given}`}`;
}

/** @param {string} namespace @param {string} id */
export function workflowLink(namespace, id) {
  return `#/${namespace}/workflows/${encodeURIComponent(id)}`;
}
