// The definitions for three pools. Only `east` may call a URL, and `empty` has no worker.
import { cel, urlOf } from "../ops/workload.mjs";

/** A shell would change this. */
export const AWKWARD = `$(echo a) \`echo b\` $HOME * ; 'c' "d" \\n é`;

const command = (effect, pool, name, more) => ({ effect, pool, command: name, ...more });
export const tools = (port) => ({
  act: command("write", "east", "act"),
  hasty: command("write", "east", "act", { timeout: "1s" }),
  look: command("read", "east", "look"),
  west: command("read", "west", "look"),
  disguised: command("read", "east", "act"),
  unknown: command("write", "east", "none"),
  allowed: { effect: "read", pool: "east", url: urlOf(port, "/echo/0") },
  unlisted: { effect: "read", pool: "east", url: urlOf(port, "/echo/0", "other") },
  listless: { effect: "read", pool: "west", url: urlOf(port, "/echo/0") },
  deserted: { effect: "write", pool: "empty", url: urlOf(port, "/echo/0"), retry_for: "2s" },
});

const one = (id, tool, more) => ({ steps: [{ id, tool, args: { text: cel("input.text") }, ...more }] });
export const RUNBOOKS = {
  works: one("works", "act"),
  refuses: one("refuses", "act"),
  crashes: one("crashes", "act"),
  stumbles: one("stumbles", "look"),
  hangs: one("hangs", "hasty"),
  ...Object.fromEntries(
    ["disguised", "unknown", "allowed", "unlisted", "listless", "deserted"].map((tool) => [tool, one("s", tool)]),
  ),
  crosses: {
    steps: [
      { id: "dawdles", tool: "look" },
      { id: "there", tool: "west", args: { from: cel("steps.dawdles.pool") } },
      { id: "here", tool: "look", args: { from: cel("steps.dawdles.pool") } },
    ],
  },
  dismissed: one("s", "west", { retry_for: "2s" }),
};
