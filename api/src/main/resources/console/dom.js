// Builds and updates elements. Strings only ever become text nodes, so no user's text can be markup.

const INVISIBLE = /(?![\n\t])[\p{Cc}\p{Bidi_Control}]/gu;

/**
 * An element. Properties are assigned, except `style` and names with a dash, which are attributes.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string | Record<string, unknown>} properties a string is the class
 * @param {Child[]} children
 */
export function h(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  const given = typeof properties === "string" ? { className: properties } : properties;
  for (const [name, value] of Object.entries(given)) {
    if (value === undefined) continue;
    if (name === "style") element.style.cssText = String(value);
    else if (name.includes("-")) element.setAttribute(name, String(value));
    else Reflect.set(element, name, value);
  }
  element.append(...nodes(children));
  return element;
}

/**
 * Gives a parent these children, keeping the elements that are there where it can, so that a refresh
 * takes away neither focus nor selection. Rows are matched by `data-key`, and the rest by position.
 * @param {Node} parent
 * @param {Child[]} children
 */
export function update(parent, ...children) {
  const old = new Map([...parent.childNodes].map((node, index) => [identity(node, index), node]));
  const wanted = nodes(children).map((node, index) => {
    const match = old.get(identity(node, index));
    old.delete(identity(node, index));
    return match ? adopt(match, node) : node;
  });
  for (const node of old.values()) node.remove();
  wanted.forEach((node, index) => {
    const there = parent.childNodes[index] ?? null;
    if (there !== node) parent.insertBefore(node, there);
  });
}

/** @param {Node} node @param {number} index */
function identity(node, index) {
  return `${node.nodeName} ${(node instanceof HTMLElement && node.dataset.key) || index}`;
}

/** @param {Node} old @param {Node} fresh */
function adopt(old, fresh) {
  if (old instanceof HTMLElement && fresh instanceof HTMLElement) {
    for (const name of old.getAttributeNames()) {
      if (!fresh.hasAttribute(name)) old.removeAttribute(name);
    }
    for (const { name, value } of fresh.attributes) {
      if (name === "style") old.style.cssText = value;
      else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
    }
    // The same button may now stand for another step.
    old.onclick = fresh.onclick;
    update(old, [...fresh.childNodes]);
  } else if (old.nodeValue !== fresh.nodeValue) {
    old.nodeValue = fresh.nodeValue;
  }
  return old;
}

/** @param {Child} child @returns {Node[]} */
function nodes(child) {
  if (Array.isArray(child)) return child.flatMap(nodes);
  if (!child) return [];
  return [typeof child === "string" ? document.createTextNode(visible(child)) : child];
}

/** A direction override could make an approval read as its opposite. @param {string} text */
function visible(text) {
  return text.replaceAll("\r\n", "\n").replace(INVISIBLE, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`);
}
