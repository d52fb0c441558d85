// Judges the revisions, from the documents alone.
import { canon, ended, same } from "../util.mjs";
import { VERSIONS } from "./scene.mjs";

const [APPLY, VERSION, SIGNAL] = [
  "a tool and its callers change together",
  "a workflow runs its own version, with that version's requests",
  "a signal needs only its role, and follows a resume",
];
/** For each label, its rule and the status that is due. */
const ANSWERS = {
  define: [APPLY, 200],
  "half wrong": [APPLY, 400],
  "not an admin": [VERSION, 403],
  "only signals": [SIGNAL, 403],
  signal: [SIGNAL, 200],
};

export function judgeRevisions({ rule, finals, byOp }, play) {
  for (const entry of play.log.filter(({ status }) => ![0, 429, 503].includes(status))) {
    const [name, due] = ANSWERS[entry.label] ?? [];
    if (name) rule(name, entry.status === due && !entry.json?.steps, () => canon(entry));
    // A late report may have settled the doubt.
    if (entry.label === "unfit")
      rule("a resolved output has all that is read of it", [400, 409].includes(entry.status), () => canon(entry));
  }
  const released = play.log.find(({ label }) => label === "release")?.asked;
  for (const [name, version] of Object.entries(VERSIONS)) {
    const id = `${play.id}-${name}`;
    const [state, calls] = [finals.get(`ops/${id}:r1`) ?? finals.get(`ops/${id}`), byOp.get(`${id}/w`) ?? []];
    if (!ended(state?.status)) continue;
    const tell = () => canon({ state, calls });
    rule(
      VERSION,
      state.runbook_version === version &&
        (state.status !== "completed" || state.output.version === version) &&
        calls.every((call) => call.version === `${version}` && call.args.version === version),
      tell,
    );
    rule("a workflow has its labels, and is listed by them", same(state.labels, { own: id }), tell);
    rule(
      "a hold on a runbook holds it wherever it is included",
      calls.every(({ arrived }) => arrived > released),
      tell,
    );
    if (state.status === "completed") rule(SIGNAL, same(state.steps[2].output, { step: "done" }), tell);
  }
}
