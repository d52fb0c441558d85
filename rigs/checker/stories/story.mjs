// Short stories that take turns, each for one rule: what people do, whether the rule held, and a forgery that breaks it.
// `holds` gives undefined where a fault has kept the story from its point.
import { unsure } from "../ops/play.mjs";
import { canon, ended } from "../util.mjs";

const answerIn = (play) => (label) => play.log.findLast((entry) => entry.label === label && !unsure(entry));
const isOwn = (play, wf) => wf === play.id || wf?.startsWith(`${play.id}-run`);

/** The scene, the judge and the forgeries of these stories, which play in a namespace of the scene's name. */
export function anthology(name, { every = 300, tools, runbooks = {}, open, stories }) {
  const rules = Object.keys(stories);
  const scene = {
    every,
    ns: name,
    async open(p) {
      await p.ask("define", "PUT", "", { body: {} });
      await p.define(tools(p.stage.options.port), runbooks);
      await open?.(p);
    },
    async play(p) {
      const rule = rules[p.index % rules.length];
      await stories[rule].play(p, Math.floor(p.index / rules.length));
      if (p.log.some(({ label, wf }) => label === "submit" && wf === p.id)) await p.end(p.id);
      if (!p.stopped) p.facts.rule = rule;
    },
  };

  function judge({ rule, finals, callsOf, history }, play) {
    const { id, facts, began, log } = play;
    const submitted = [...new Set(log.filter(({ label }) => label === "submit").map(({ wf }) => wf))];
    const runs = [id, ...submitted.filter((wf) => wf !== id && isOwn(play, wf))].map((wf) => ({
      final: finals.get(`${name}/${wf}`),
      calls: callsOf.get(wf) ?? [],
    }));
    const [{ final, calls }, ...others] = runs;
    if (!facts.rule || (submitted.includes(id) ? runs : others).some((run) => !ended(run.final?.status))) return;
    const calmUntil = (at) => history.calm(began, at);
    const held = stories[facts.rule].holds({
      ...play,
      final,
      calls,
      runs: others,
      history,
      calmUntil,
      answer: answerIn(play),
    });
    const answers = log.map(({ label, status }) => `${label} ${status}`);
    if (held !== undefined)
      rule(facts.rule, held, () => `${id}: ${canon({ facts, answers, calls, steps: final?.steps })}`);
  }

  /** It changes every playing, since the last may have been kept from its point. */
  const forgery = (rule) => (record) => {
    const { plays, calls } = record.ops;
    const own = plays.filter(({ facts }) => facts.rule === rule);
    if (!own.length) throw new Error("it was not played");
    for (const play of own)
      stories[rule].forge({
        ...play,
        calls: calls.filter(({ wf }) => isOwn(play, wf)),
        states: plays
          .flatMap(({ log }) => log)
          .flatMap(({ json }) => (json?.steps && isOwn(play, json.id) ? json : [])),
        answer: answerIn(play),
        add: (call) => calls.push({ ...call, n: calls.length }),
      });
  };

  return {
    scenes: { [name]: scene },
    judges: { [name]: judge },
    forgeries: Object.fromEntries(rules.map((rule) => [rule, forgery(rule)])),
    definitions: (port) => [tools(port), runbooks],
  };
}
