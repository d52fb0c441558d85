// A field for each input of a runbook. Values stay JSON text, since parsing rounds large integers.

import { h } from "./dom.js";
import { clip } from "./format.js";
import { indent, items, members, parseTyped } from "./json.js";
import { note } from "./widgets.js";

const NUMBERS = new Map([
  ["integer", { pattern: "-?(0|[1-9][0-9]*)", title: "A whole number, such as 15" }],
  ["number", { pattern: "-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][+\\-]?[0-9]+)?", title: "A number, such as 0.5" }],
]);
const VERBATIM = { spellcheck: false, autocapitalize: "none", autocomplete: "off" };

/**
 * @param {Map<string, Payload>} declared the runbook's `inputs`
 * @param {Payload} [earlier] an input to begin with
 * @returns {{body: Child, read: () => Payload}}
 */
export function inputFields(declared, earlier) {
  if (declared.size === 0) {
    const whole = h("textarea", { ...VERBATIM, name: "input", rows: 4, value: indent(earlier ?? "{}") });
    return {
      body: h("label", "field", h("span", {}, "This runbook declares no inputs, and takes any JSON"), whole),
      read: () => checked(whole.value.trim() || "{}", "The input"),
    };
  }
  const given = members(earlier);
  const fields = [...declared].map(([name, input]) => inputField(name, input, given.get(name)));
  return {
    body: fields.toSorted((one, other) => Number(other.required) - Number(one.required)).map(({ body }) => body),
    read: () => `{${fields.flatMap(({ read }) => read()).join(",")}}`,
  };
}

/** One that is left empty is not sent. @param {string} name @param {Payload} input @param {Payload} [earlier] */
function inputField(name, input, earlier) {
  const about = members(input);
  const type = JSON.parse(about.get("type") ?? input);
  const fallback = about.get("default");
  const required = fallback === undefined;
  const listed = items(about.get("enum"));
  const choices = listed.length === 0 && type === "boolean" ? ["true", "false"] : listed;
  const first = earlier === "null" && type !== "any" ? undefined : earlier;
  const control = choices.length > 0 ? chooser(choices, first, required) : typer(type, first);
  Object.assign(control, { name: `input.${name}`, required: required && first !== '""' });
  const untouched = control.value;
  const need = required ? "required" : fallback === "null" ? "optional" : `default ${clip(fallback, 60)}`;
  const body = h(
    "label",
    "field",
    h("span", {}, h("strong", {}, name), ` ${type}, ${need}`),
    control,
    note(JSON.parse(about.get("description") ?? '""')),
  );
  function value() {
    // A field cannot show an empty text or a carriage return, which must not change unseen.
    if (control.value === untouched) return first;
    if (control.value === "") return undefined;
    return type === "string" && choices.length === 0
      ? JSON.stringify(control.value)
      : checked(control.value, `The input “${name}”`);
  }
  function read() {
    const json = value();
    return json === undefined ? [] : [`${JSON.stringify(name)}:${json}`];
  }
  return { required, body, read };
}

/** @param {Payload[]} choices @param {Payload | undefined} first @param {boolean} required */
function chooser(choices, first, required) {
  const options = [...new Set([...choices, ...(first ? [first] : [])])].map((value) =>
    h("option", { value, selected: value === first }, value.startsWith('"') ? JSON.parse(value) : value),
  );
  return h("select", {}, h("option", { value: "" }, required ? "Choose…" : "Not given"), options);
}

/** @param {string} type @param {Payload} [first] */
function typer(type, first) {
  if (NUMBERS.has(type)) return h("input", { ...VERBATIM, ...NUMBERS.get(type), value: first ?? "" });
  // An input element would drop the line breaks of what is pasted.
  if (type === "string")
    return h("textarea", { ...VERBATIM, rows: 1, value: first?.startsWith('"') ? JSON.parse(first) : first });
  return h("textarea", {
    ...VERBATIM,
    rows: 3,
    placeholder: type === "list" ? '["a", "b"]' : '{"a": 1}',
    value: indent(first ?? ""),
  });
}

/** @param {string} text @param {string} what */
function checked(text, what) {
  parseTyped(text, what);
  return text;
}
