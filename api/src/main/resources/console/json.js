// Keeps users' values as JSON text. Parsing them would round 64-bit integers, reorder numeric keys,
// and build millions of objects that nobody looks at.

const PAYLOAD_KEYS = new Set(['"input"', '"args"', '"output"', '"would_write"', '"document"']);
const MAX_INDENT = 20;

/** Parses an answer of the API, whose payloads become strings of JSON. @param {string} text */
export function parseAnswer(text) {
  let lifted = "";
  let copied = 0;
  for (let at = text.indexOf('"'); at >= 0; ) {
    let end = stringEnd(text, at);
    if (text[end] === ":" && PAYLOAD_KEYS.has(text.slice(at, end))) {
      const start = end + 1;
      end = valueEnd(text, start);
      lifted += text.slice(copied, start) + JSON.stringify(text.slice(start, end).trim());
      copied = end;
    } else if (text[end] === ":" && text.slice(at, end) === '"labels"') {
      end = valueEnd(text, end + 1); // A label may be named like a payload.
    }
    at = text.indexOf('"', end);
  }
  return JSON.parse(lifted + text.slice(copied));
}

/** The members of an object as the API sent it. Anything else has none. @param {Payload} [text] */
export function members(text = "") {
  /** @type {Map<string, Payload>} */
  const found = new Map();
  for (let at = 1; text[0] === "{" && text[at] === '"'; ) {
    const colon = stringEnd(text, at);
    const end = valueEnd(text, colon + 1);
    found.set(JSON.parse(text.slice(at, colon)), text.slice(colon + 1, end));
    at = end + 1;
  }
  return found;
}

/** The same for a list's items. @param {Payload} [text] */
export function items(text = "") {
  const found = [];
  for (let at = 1; text[0] === "[" && at < text.length - 1; ) {
    const end = valueEnd(text, at);
    found.push(text.slice(at, end));
    at = end + 1;
  }
  return found;
}

/** Parses what a person typed, or says in plain words what to change. @param {string} text @param {string} what */
export function parseTyped(text, what) {
  try {
    return JSON.parse(text);
  } catch {
    throw new Error(`${what} is not JSON. ${mending(text.trim())}`);
  }
}

/** @param {string} text */
function mending(text) {
  const bare = text.replace(/"(?:[^"\\]|\\.)*"/g, "");
  if (!text) return "Write null if there is nothing.";
  if (/[‘’“”„']/.test(bare)) return 'Use straight double quotes: "like these".';
  if (!/^[[{"]/.test(text) && text.length <= 60) return `If it is a text, put it in quotes: ${JSON.stringify(text)}`;
  return "Names and texts need double quotes, each bracket must be closed, and no comma may come last.";
}

/** Lays out JSON text, which may be cut off anywhere. @param {string} text */
export function indent(text) {
  let depth = 0;
  const newline = () => `\n${"  ".repeat(Math.min(depth, MAX_INDENT))}`;
  return text.replace(/"(?:[^"\\]|\\.)*"?|\{\}|\[\]|[{}[\],:]|\s+/g, (token) => {
    if (token === "{" || token === "[") {
      depth++;
      return token + newline();
    }
    if (token === "}" || token === "]") {
      depth--;
      return newline() + token;
    }
    if (token === ",") return token + newline();
    return token === ":" ? ": " : token.trim();
  });
}

/** @param {string} text @param {number} quote */
function stringEnd(text, quote) {
  let at = quote + 1;
  while (at < text.length && text[at] !== '"') at += text[at] === "\\" ? 2 : 1;
  return at + 1;
}

/** @param {string} text @param {number} start */
function valueEnd(text, start) {
  let depth = 0;
  let at = start;
  while (at < text.length) {
    const c = text[at];
    if (depth === 0 && (c === "," || c === "}" || c === "]")) break;
    if (c === "{" || c === "[") depth++;
    else if (c === "}" || c === "]") depth--;
    at = c === '"' ? stringEnd(text, at) : at + 1;
  }
  return at;
}
