// A record as a file. A whole run's is over Node's longest string, so the first line has it with its lists empty,
// and each later line has the path of a list and one of its items.
import { closeSync, openSync, readFileSync, writeFileSync } from "node:fs";

export function save(file, record) {
  const lists = [];
  const hollow = (value, path) => {
    if (Array.isArray(value)) {
      lists.push([path, value]);
      return [];
    }
    return value && typeof value === "object" && path.length < 2
      ? Object.fromEntries(Object.entries(value).map(([name, one]) => [name, hollow(one, [...path, name])]))
      : value;
  };
  const fd = openSync(file, "w");
  const line = (value) => writeFileSync(fd, `${JSON.stringify(value)}\n`);
  line(hollow(record, []));
  for (const [path, list] of lists) for (const item of list) line([path, item]);
  closeSync(fd);
}

export function load(file) {
  const bytes = readFileSync(file);
  let record;
  for (let from = 0; from < bytes.length; ) {
    const end = bytes.indexOf("\n", from);
    const to = end < 0 ? bytes.length : end;
    const line = JSON.parse(bytes.toString("utf8", from, to));
    if (record) line[0].reduce((at, name) => at[name], record).push(line[1]);
    else record = line;
    from = to + 1;
  }
  return record;
}
