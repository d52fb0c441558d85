// Keeps users' values as JSON text. Parsing them would round 64-bit integers, reorder numeric keys,
// and build millions of objects that nobody looks at.

const PAYLOAD_KEYS = new Set(['"input"', '"args"', '"output"', '"would_write"']);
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
    }
    at = text.indexOf('"', end);
  }
  return JSON.parse(lifted + text.slice(copied));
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
    if (depth === 0 && (c === "," || c === "}")) break;
    if (c === "{" || c === "[") depth++;
    else if (c === "}" || c === "]") depth--;
    at = c === '"' ? stringEnd(text, at) : at + 1;
  }
  return at;
}
