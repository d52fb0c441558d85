// Judges the operators' scenes, from the documents alone.

import { judgeBucket } from "../bucket/scene.mjs";
import { judgeFirings } from "../firings/check.mjs";
import { JUDGES as POOLS } from "../pools/check.mjs";
import { judgeRevisions } from "../revisions/check.mjs";
import { judgeRollouts } from "../rollouts/check.mjs";
import { judgeSites } from "../sites/check.mjs";
import { JUDGES as STORIES } from "../stories/all.mjs";
import { canon, ended, finalOf, groupBy, same, seconds } from "../util.mjs";
import { EPILOGUES, judgeEpilogues } from "./epilogues.mjs";
import { SETTINGS } from "./scenes.mjs";
import { REQUESTS, TABLES } from "./tables.mjs";
import { BATCHES, randomRunbook } from "./workload.mjs";

const sure = ({ status }) => ![0, 429, 503].includes(status);
const brief = ({ json, ...entry }) =>
  canon({
    ...entry,
    asked: seconds(entry.asked),
    answered: seconds(entry.answered),
    says: json?.detail ?? json?.status,
  });
const labelled = (play, label) => play.log.filter((entry) => entry.label === label);
const median = (list) => list.toSorted((a, b) => a - b)[list.length >> 1];
const isState = ({ status, json }) => [200, 201].includes(status) && json?.started_at && json.steps;

export function checkOps(record, rule, history) {
  const plays = record.ops.plays.filter(({ scene }) => !(scene in EPILOGUES));
  const [{ calls }, log] = [record.ops, plays.flatMap((play) => play.log)];
  const triesOf = groupBy(
    log.filter(({ wf }) => wf).sort((a, b) => a.answered - b.answered),
    (entry) => `${entry.ns}/${isState(entry) ? entry.json.id : entry.wf}`,
  );
  const finals = new Map(
    [...triesOf]
      .map(([name, tries]) => [name, finalOf(tries.filter(isState).map(({ json }) => json))])
      .filter(([, state]) => state),
  );
  const world = {
    record,
    rule,
    history,
    plays,
    calls,
    triesOf,
    finals,
    callsOf: groupBy(calls, ({ wf }) => wf),
    byOp: groupBy(
      calls.filter(({ args }) => args.op),
      ({ args }) => args.op,
    ),
    resolves: groupBy(
      log.filter(({ op }) => op),
      ({ op }) => op,
    ),
  };
  for (const [name, final] of finals) if (!name.startsWith("deleted")) answers(world, name, final);
  effects(world);
  for (const play of plays) JUDGES[play.scene]?.(world, play);
  for (const judge of [settings, speed, room, expiry, judgeBucket]) judge(world);
  for (const entry of log.filter(({ status }) => status))
    rule("statuses are documented ones", entry.status < 500 || entry.status === 503, () => brief(entry));
  for (const call of calls)
    if (["barred", "untrusted"].includes(call.server))
      rule(
        call.server === "barred"
          ? "a tool calls only its own and allowed hosts"
          : "a link needs the token, and TLS is verified",
        false,
        () => canon(call),
      );
  judgeEpilogues(world);
  return finals;
}

function answers({ record, rule, triesOf }, name, final) {
  const tries = triesOf.get(name);
  const shown = tries.filter(isState);
  for (const entry of tries.filter((one) => isState(one) || (one.status === 404 && one.label === "get"))) {
    const earlier = shown.filter((other) => other.answered < entry.asked).map((other) => other.json);
    if (
      !rule("what was accepted is never 404", entry.status !== 404 || !earlier.length, () => brief(entry)) ||
      entry.status === 404
    )
      continue;
    const { steps, status, cancelled, started_at: start } = entry.json;
    rule(
      "an answer never has fewer steps",
      earlier.every((state) => state.steps.length <= steps.length),
      () => brief(entry),
    );
    rule(
      "an answer is a prefix of the last",
      same(steps, final.steps.slice(0, steps.length)) && start === final.started_at,
      () => brief(entry),
    );
    rule(
      "an end or a cancel is never taken back",
      earlier.every((state) => (!ended(state.status) || state.status === status) && (!state.cancelled || cancelled)),
      () => brief(entry),
    );
    if (
      entry.status === 201 &&
      entry.method === "PUT" &&
      record.spans.some(
        ({ kind, from, to }) => kind === "clock" && from < entry.asked && entry.asked < (to ?? Infinity) + 10_000,
      )
    ) {
      const at = Date.parse(start) - record.epoch;
      rule(
        "one wrong clock changes nothing",
        entry.asked - 1000 < at && at < entry.answered + 1000,
        () => `started at ${seconds(at)} s: ${brief(entry)}`,
      );
    }
  }
  rule("an id is created once", tries.filter(({ status }) => status === 201).length <= 1, () => name);
  if (!["quick", "typed", "naps"].includes(final.runbook))
    rule(
      "every workflow ends",
      ended(final.status),
      () => `${name}: ${canon({ ...final, steps: final.steps.length, input: undefined })}`,
    );
  rule(
    "every workflow can be read at the end",
    tries.at(-1).asked >= record.lastReads && (isState(tries.at(-1)) || tries.at(-1).status === 410),
    () => name,
  );
}

/** A person forced it, or looked in the tool just before the write arrived. Either way it is the person's risk. */
const excused = ({ resolves, byOp }, op) =>
  resolves
    .get(op)
    ?.some(
      ({ body, status, asked, answered, label }) =>
        label === "resolve" &&
        body.outcome === "not_applied" &&
        status !== 409 &&
        (body.force ||
          byOp
            .get(op)
            ?.some(
              ({ effect, arrived }) =>
                effect &&
                asked - 300 < arrived &&
                arrived < answered - 5 &&
                byOp.get(op).some((later) => later.arrived > arrived),
            )),
    );

function effects(world) {
  const { rule, byOp, calls } = world;
  for (const [op, list] of byOp) {
    if (!list[0].args.notice && !op.startsWith("resumed") && !excused(world, op))
      rule(
        "a write takes effect at most once",
        list.filter(({ effect }) => effect).length <= 1,
        () => `${op}: ${canon(list)}`,
      );
  }
  for (const list of groupBy(
    calls.filter(({ key }) => key),
    ({ key }) => key,
  ).values()) {
    rule(
      "one key has one body",
      list.every(({ raw }) => raw === list[0].raw),
      () => canon(list),
    );
    if (list.length > 1)
      rule(
        "all attempts at a write use one definition",
        list.every(({ url }) => url === list[0].url),
        () => canon(list),
      );
  }
}

function chainOf({ finals }, play) {
  const chain = [];
  for (let state; (state = finals.get(`ops/${play.id}${chain.length ? `:r${chain.length}` : ""}`)); ) chain.push(state);
  return chain;
}

/** Each workflow of a line tries all that is owed of its first unfinished batch, and nothing that is done. */
function members(rule, chain, callsOf, effectOf) {
  for (const [nth, { id, status, steps }] of chain.entries()) {
    const isDone = (op) => chain.slice(0, nth).some((earlier) => earlier.id === effectOf(op)?.wf);
    const tried = (op) => callsOf(op).some(({ wf }) => wf === id);
    const owed = BATCHES.map((batch) => batch.filter((op) => !isDone(op))).find(({ length }) => length) ?? [];
    const whole = status === "cancelled" || owed.every(tried);
    const order = steps.map((step) => step.id).join();
    const where = () => `${id} owed ${owed}, tried ${BATCHES.flat().filter(tried)}, and shows ${order}`;
    if (nth)
      rule("a resume sends only the members that are owed", whole && !BATCHES.flat().filter(isDone).some(tried), where);
    else
      rule(
        "every member is tried, and shown in written order",
        whole && ["", "a,b,c", "a,b,c,w"].includes(order),
        where,
      );
  }
}

function randomRun(world, play) {
  const { rule, record, byOp, callsOf, history, triesOf } = world;
  const [book, chain] = [randomRunbook(record.options.seed, play.facts.book), chainOf(world, play)];
  if (!chain.length) return;
  const { items, flag } = chain[0].input;
  const opsOf = (step) =>
    !["plain", "keep"].includes(step.tool) || (step.if && !flag)
      ? []
      : step.for_each
        ? items.map((item) => `${play.id}/${step.id}/${item}`)
        : [`${play.id}/${step.id}`];
  for (const [nth, state] of chain.entries()) {
    const made = (op) =>
      (byOp.get(op) ?? []).filter(({ effect, wf }) => effect && chain.findIndex(({ id }) => id === wf) <= nth);
    const inherited = nth ? chain[nth - 1].steps.filter((entry) => entry.status !== "failed" || entry.carried_on) : [];
    if (nth) rule("a resume keeps the steps", same(inherited, state.steps.slice(0, inherited.length)), () => state.id);
    for (const [index, step] of book.steps.entries()) {
      const [entry, ops] = [state.steps[index], opsOf(step)];
      const where = (op) => () =>
        `${state.id}: ${canon({ step, entry, status: state.status, error: state.error, calls: byOp.get(op)?.map(({ n, wf, status, effect }) => [n, wf, status, effect]) })}`;
      if (entry)
        rule(
          "steps come in order, and conditions hold",
          entry.id === step.id && (entry.status === "skipped") === Boolean(step.if && !flag),
          where(),
        );
      if (entry && entry.status !== "failed" && step.for_each && ops.length)
        rule("a step shows what its tool did", entry.output?.length === ops.length, where());
      for (const [item, op] of ops.entries()) {
        if (excused(world, op) || !ended(state.status)) continue;
        const shown = step.for_each ? entry?.output?.[item] : entry;
        const row =
          step.for_each && !step.on_item_error && shown !== undefined
            ? { status: shown ? "completed" : "in_doubt", output: shown }
            : shown;
        const holds =
          { completed: () => made(op).some(({ n }) => n === row.output?.n), in_doubt: () => step.on_doubt }[
            row?.status
          ] ?? (() => !made(op).length);
        rule("a step shows what its tool did", holds(), where(op));
      }
    }
    if (state.status === "completed")
      rule(
        "a completed workflow is whole",
        state.steps.length === book.steps.length &&
          state.steps.every((entry) => entry.status !== "failed" || entry.carried_on),
        () => state.id,
      );
    const [tries, own] = [triesOf.get(`ops/${state.id}`), callsOf.get(state.id) ?? []];
    const notices = (kind) => own.filter(({ args, effect }) => args.notice === kind && effect).length;
    if (ended(state.status))
      rule(
        "a failure sends one notice, and nothing else does",
        notices("failure") === Number(state.status === "failed"),
        () => `${state.id} is ${state.status}, and sent ${notices("failure")}`,
      );
    const seen = new Set(
      tries
        .filter(isState)
        .map(({ json }) => json.in_doubt && `${json.in_doubt.step}/${json.in_doubt.attempt}`)
        .filter(Boolean),
    ).size;
    const troubled = own.filter(
      ({ args, status, arrived, replied }) => !args.notice && (!status || status === 500 || !(replied - arrived < 900)),
    ).length;
    const fits =
      (state.cancelled || notices("doubt") >= seen) &&
      (notices("doubt") <= Math.max(troubled, seen) ||
        history.cold("", play.began) ||
        !history.calm(play.began, Date.parse(state.ended_at) - record.epoch));
    if (ended(state.status))
      rule(
        "a doubt sends one notice, and nothing else does",
        fits,
        () => `${state.id} showed ${seen} doubts, had ${troubled} unknown attempts, and sent ${notices("doubt")}`,
      );
    for (const entry of tries.filter(isState))
      truth(world, entry, book.steps[entry.json.steps.length], opsOf, own, book);
    for (const entry of state.steps.slice(inherited.length).filter(({ resolved }) => resolved?.forced)) {
      rule(
        "a resolution is about one attempt, and says if it was forced",
        play.log.some(({ body }) => body?.force && body.step === entry.id),
        () => `${state.id}: ${canon(entry)}`,
      );
    }
    if (state.status === "cancelled")
      rule(
        "only a cancel cancels",
        tries.some(({ label }) => label === "cancel"),
        () => state.id,
      );
  }
  const order = book.steps.flatMap((step) => opsOf(step).map((op) => ({ op, step, calls: byOp.get(op) ?? [] })));
  for (const [index, { op, calls }] of order.entries()) {
    const overtaken =
      calls.length &&
      order
        .slice(0, index)
        .find(
          (one) =>
            !one.step.on_doubt &&
            !excused(world, one.op) &&
            one.calls.some(({ effect, arrived }) => effect && arrived > calls[0].arrived),
        );
    if (calls.length)
      rule("writes keep their order through resumes", !overtaken, () => `${op} came before ${overtaken.op}`);
  }
  for (const entry of labelled(play, "stale").filter(sure))
    rule("a resolution is about one attempt, and says if it was forced", entry.status === 409, () => brief(entry));
}

function truth({ rule, history, record: { epoch } }, entry, step, opsOf, own, book) {
  const { next_step: next, waiting, retrying, in_doubt: doubt, status, input } = entry.json;
  if (!next && !waiting && !retrying && !doubt) return;
  // An ended workflow shows the doubt of a write of its own that it carried on past, and that still holds a shared key.
  if (doubt && ended(status)) {
    const at = book.steps.findIndex(({ id }) => id === doubt.step);
    const [past, shown, item] = [book.steps[at], entry.json.steps[at], Math.floor(doubt.attempt / 1000)];
    const row = past?.for_each ? shown?.output?.[item] : shown;
    const unknown = past?.for_each && !past.on_item_error ? row === null : row?.status === "in_doubt";
    const fits =
      !next &&
      !waiting &&
      !retrying &&
      past?.idempotency_key &&
      past.on_doubt &&
      unknown &&
      doubt.args?.op === opsOf(past)[item] &&
      (own.some(({ args }) => args.op === doubt.args.op) ||
        !history.calm(Date.parse(entry.json.started_at) - epoch, entry.answered));
    return void rule("a state tells what it waits for", fits, () => canon({ ...entry.json, input: undefined, past }));
  }
  const ops = step ? opsOf(step) : [];
  const sent = own.filter(({ args }) => args.op === ops[next?.items_done ?? 0]);
  const fits =
    step &&
    (!next ||
      (next.id === step.id &&
        next.tool === step.tool &&
        (next.items === undefined || (next.items === input.items.length && next.items_done <= next.items)) &&
        (!next.idempotency_key || sent.every(({ key }) => key.replaceAll('"', "") === next.idempotency_key)))) &&
    (status === "waiting") === Boolean(waiting) &&
    (status === "in_doubt") === Boolean(doubt) &&
    (!waiting ||
      (waiting.step === step.id &&
        waiting.for === (step.wait ? "timer" : "approval") &&
        (step.wait || waiting.message === `Go on with ${input.job}?`))) &&
    (!retrying ||
      (retrying.step === step.id &&
        (own.some((call) => call.step === step.id && call.arrived < entry.answered) ||
          !history.calm(entry.asked - 10_000, entry.answered)))) &&
    (!doubt ||
      (doubt.step === step.id &&
        ops.includes(doubt.args?.op) &&
        (next?.items_done === undefined || doubt.args.op === ops[next.items_done])));
  rule("a state tells what it waits for", fits, () =>
    canon({ ...entry.json, steps: entry.json.steps.length, input: undefined, step }),
  );
}

const JUDGES = {
  ...POOLS,
  ...STORIES,
  random: randomRun,
  rollouts: (world, play) => judgeRollouts(world, play, (op) => excused(world, op)),
  pools: (world, play) => judgeSites(world, play, (op) => excused(world, op)),
  revisions: judgeRevisions,
  firings: judgeFirings,

  together(world, play) {
    const [{ rule, byOp }, last] = [world, chainOf(world, play).at(-1)];
    if (!last || !ended(last.status) || BATCHES.flat().some((op) => excused(world, `${play.id}/${op}`))) return;
    const callsOf = (op) => byOp.get(`${play.id}/${op}`) ?? [];
    const effectOf = (op) => callsOf(op).find(({ effect }) => effect);
    members(rule, chainOf(world, play), callsOf, effectOf);
    for (const [nth, batch] of BATCHES.entries())
      for (const op of batch) {
        const [step, item] = op.split("/");
        const output = last.steps.find(({ id }) => id === step)?.output;
        const [shown, first] = [item ? output?.[item] : output, callsOf(op)[0]];
        const where = () => `${last.id} ${op}: ${canon({ shown, calls: callsOf(op) })}`;
        rule("a step shows what its tool did", shown?.n === effectOf(op)?.n, where);
        if (last.status === "completed") rule("a completed workflow is whole", Boolean(shown), where);
        if (first)
          rule(
            "writes keep their order through resumes",
            BATCHES.slice(0, nth)
              .flat()
              .every((earlier) => effectOf(earlier)?.arrived <= first.arrived),
            where,
          );
      }
  },

  resumed(world, play) {
    const { rule, byOp } = world;
    const [first, second] = chainOf(world, play);
    const last = labelled(play, "resume").at(-1);
    if (last && !sure(last))
      rule(
        "a resume sends each owed write once",
        false,
        () => `${play.facts.runbook} could not be resumed in ${last.nth} tries: ${brief(last)}`,
      );
    if (!ended(second?.status)) return;
    if (play.facts.runbook === "guarded")
      return void rule(
        "a resume meets the same guard",
        second.status === "failed" && !byOp.has(`${play.id}/w`),
        () => `${second.id} is ${second.status}, with ${canon(second.steps.map(({ id, status }) => [id, status]))}`,
      );
    const owed = first.steps[0].args.map(({ op }) => op);
    const counts = owed.map((op) => byOp.get(op)?.filter(({ effect }) => effect).length ?? 0);
    rule(
      "a resume sends each owed write once",
      counts.every((count) => count === 1 || (!count && second.status !== "completed")),
      () =>
        `${second.id} of ${play.facts.runbook} is ${second.status}: ${owed.map((op, i) => `${op} took effect ${counts[i]} times`)}`,
    );
  },

  mended({ rule, callsOf, history, finals }, play) {
    const [{ how }, mend, calls] = [
      play.facts,
      labelled(play, "mend").find(({ status }) => status === 200),
      callsOf.get(play.id) ?? [],
    ];
    if (!mend || !ended(finals.get(`ops/${play.id}`)?.status)) return;
    const where = (list) => () =>
      `${play.id} (${how}) was mended at ${seconds(mend.answered)} s: ${canon(list.map(({ url, arrived }) => [url, seconds(arrived)]))}`;
    if (how === "effect")
      rule(
        "a workflow keeps its runbook and its effects",
        calls.length && calls.every(({ key }) => key) && finals.get(`ops/${play.id}`).status === "completed",
        where(calls),
      );
    const later = calls.filter(({ arrived }) => arrived > mend.answered + (how === "queued" ? 1500 : 0));
    const judged =
      how === "queued"
        ? history.calm(mend.asked, calls.at(-1)?.arrived)
        : ["held", "later"].includes(how) && later.length === calls.length;
    if (judged && later.length)
      rule(
        "a mended tool counts from the next call",
        later.every(({ version }) => version === "2"),
        where(later),
      );
  },

  rerouted({ rule, callsOf }, play) {
    if (labelled(play, "bar").at(-1)?.status !== 200) return;
    for (const id of new Set(labelled(play, "approve").map(({ wf }) => wf))) {
      const calls = callsOf.get(id) ?? [];
      const where = () =>
        `${id}, after the changes of ${seconds(labelled(play, "bar").at(-1).answered)} s: ${canon(calls.map(({ server, url, arrived }) => [server, url, seconds(arrived)]))}`;
      rule(
        "a change counts on both sides of a cut",
        calls.every(({ server, version }) => server === "main" && version === "2"),
        where,
      );
    }
  },

  refused({ rule, triesOf }, play) {
    for (const entry of labelled(play, "try").filter(({ status }) => status === 429)) {
      const last = triesOf.get(`full/${entry.wf}`).at(-1);
      if (last !== entry && sure(last))
        rule(
          "a refused submission has no effect",
          last.status === 404,
          () => `${brief(entry)}, but at the end: ${last.status} ${canon(last.json)}`,
        );
    }
  },

  stale({ rule }, play) {
    const [hold, read] = [labelled(play, "hold")[0], labelled(play, "read").at(-1)];
    if (hold?.status === 200 && read?.status === 200)
      rule(
        "an answered command does not come back",
        read.json.holds.some(({ reason }) => reason === "the later word"),
        () => `the hold of ${seconds(hold.answered)} s was gone at ${seconds(read.asked)} s`,
      );
  },

  tables({ rule, finals, callsOf, history }, play) {
    const final = finals.get(`ops/${play.id}`);
    if (!ended(final?.status)) return;
    for (const [index, [id, [, holds]]] of Object.entries(TABLES[play.facts.rule].rows).entries()) {
      const [entry = {}, calls] = [final.steps[index], (callsOf.get(play.id) ?? []).filter(({ step }) => step === id)];
      const fine = holds(entry, calls, final);
      if (
        fine ||
        history.calm(play.began, play.log.at(-1).answered) ||
        entry.status !== "failed" ||
        !/worker|no reply|timed out|connect/.test(entry.error)
      )
        rule(
          play.facts.rule,
          fine,
          () => `${play.id}/${id}: ${canon(entry)}, after ${canon(calls.map(({ url, raw }) => [url, raw]))}`,
        );
    }
  },

  requests({ rule, finals, callsOf }, play) {
    for (const entry of labelled(play, "row").filter(sure))
      rule(entry.rule, REQUESTS[entry.rule][entry.row][1](entry), () => brief(entry));
    for (const entry of labelled(play, "barred").filter(sure))
      rule("a tool calls only its own and allowed hosts", entry.status === 403, () => brief(entry));
    const final = finals.get(`walled/${play.id}`);
    if (ended(final?.status))
      rule("a tool calls only its own and allowed hosts", final.status === "failed" && !callsOf.has(play.id), () =>
        canon(final),
      );
  },

  chains({ rule, finals, callsOf }, play) {
    if (finals.get(`ops/${play.id}`)?.runbook !== "secretive") return;
    const calls = callsOf.get(play.id) ?? [];
    for (const call of calls.filter(({ step }) => step !== "a")) {
      rule(
        "never_guess keeps a value out of guesses",
        calls.some(
          ({ step, output, replied }) =>
            step === (call.step === "b" ? "a" : "b") && output.v === call.args.q && replied <= call.arrived,
        ),
        () => canon(calls),
      );
    }
  },

  pending({ rule, finals, calls }, play) {
    const final = finals.get(`ops/${labelled(play, "alert").at(-1)?.json?.alerts?.[0].workflow}`);
    if (final?.status !== "completed") return;
    const [{ job, svc }, call] = [play.facts.labels, calls[final.steps[0].output.n]];
    const fits =
      same(call.args, { q: job, svc }) &&
      (call.wf === final.id || final.prepared_at) &&
      (!final.prepared_at || svc === "cart");
    if (final.prepared_at || svc !== "cart" || !fits)
      rule("a firing adopts only its own preparation", fits, () => canon({ final, call }));
  },

  lists({ rule }, play) {
    const { states } = play.facts;
    const afterwards = labelled(play, "after")
      .filter(isState)
      .map(({ json }) => json);
    // A doubt that a lost worker caused can settle itself, and history can expire in a long outage.
    if (
      afterwards.length !== 10 ||
      states.some(
        ({ runbook, status, in_doubt: doubt }) =>
          runbook === "doubts" && (status !== "in_doubt" || !doubt.sender_stopped),
      )
    )
      return;
    const fitting = ({ status, runbook, until }) =>
      states.filter(
        (state) =>
          (!status || state.status === status) &&
          (!runbook || state.runbook === runbook) &&
          (!until || Date.parse(state.started_at) < Date.parse(until)),
      );
    const mine = (rows) => rows.filter(({ id }) => id.startsWith(`${play.id}-`));
    const ids = (rows) => rows.map(({ id }) => id).sort();
    const rank = (row) => [Number(!(row.in_doubt || row.waiting?.for === "approval")), -Date.parse(row.started_at)];
    for (const pages of groupBy(labelled(play, "list").filter(sure), ({ filter }) => canon(filter)).values()) {
      const rows = mine(pages.flatMap(({ json }) => json.workflows ?? []));
      const ordered = rows.every(
        (row, i) => !i || (rank(row)[0] - rank(rows[i - 1])[0] || rank(row)[1] - rank(rows[i - 1])[1]) >= 0,
      );
      rule(
        "a list gives what fits, once and in order",
        same(ids(rows), ids(fitting(pages[0].filter))) && ordered,
        () => `${canon(pages[0].filter)} gave ${rows.map(({ id }) => id)}, not ${ids(fitting(pages[0].filter))}`,
      );
    }
    const [preview, bulk] = [labelled(play, "preview").at(-1), labelled(play, "bulk").at(-1)];
    const listed = ids(mine(preview.json.workflows));
    const touched = afterwards.filter((state) => state.cancelled || state.steps.some(({ resolved }) => resolved));
    const claimed = ids(mine(bulk.json.workflows).filter(({ error }) => !error));
    rule(
      "a bulk request acts on exactly its list",
      same(listed, ids(fitting(preview.filter))) &&
        ids(touched).every((id) => listed.includes(id)) &&
        claimed.every((id) => ids(touched).includes(id)),
      () => `${preview.path} listed ${listed}, said that it changed ${claimed}, and changed ${ids(touched)}`,
    );
  },

  tenant({ rule, callsOf }, play) {
    for (const entry of labelled(play, "undo").filter(sure))
      rule("a tenant cannot undo the cluster admin's word", entry.status === 403, () => brief(entry));
    if (labelled(play, "submit").length)
      rule(
        "a tenant cannot undo the cluster admin's word",
        !callsOf.has(play.id),
        () => `${play.facts.level} was held, and its tool was called as a read`,
      );
  },

  deleted({ rule }, play) {
    const [race, submit, again] = ["race", "submit", "again"].map((label) => labelled(play, label).at(-1));
    if (!again || !sure(again)) return;
    const cancelled = labelled(play, "cancel")[0]?.asked ?? Infinity;
    const fits =
      !(race.status === 204 && submit.status < 300 && race.answered < cancelled) &&
      (labelled(play, "delete").at(-1).status !== 204 || again.status === 409);
    rule("a namespace is deleted only when empty, and for good", fits, () => play.log.map(brief).join());
  },

  patient({ rule, history, record }, { log: [entry] }) {
    if (!entry) return;
    const late = record.lags
      .filter(({ from, to }) => from < entry.answered && to > entry.asked)
      .reduce((sum, { from, to }) => sum + to - from, 0);
    const starting = record.faults.some(({ at, what }) => what === `add ${entry.node}` && entry.asked < at + 30_000);
    if (
      !starting &&
      !history.harmed(entry.node, entry.asked - 15_000, entry.answered, ["kill", "term", "pause", "disk"])
    )
      rule("a coordinator answers within 5 s", entry.status && entry.answered - entry.asked < 7000 + late, () =>
        brief(entry),
      );
    if (entry.method === "PUT" && history.calm(entry.asked, entry.answered))
      rule("a light load is never refused", entry.status === 201, () => brief(entry));
  },

  commands({ rule, history }, play) {
    for (const entry of play.log.filter(({ command }) => command)) {
      const [kind, code] = entry.label.split(" ");
      // In a fault the cluster may be unreachable, and a write may wait for a person.
      if (entry.code === Number(code) || history.calm(entry.asked, entry.answered) || ![4, 5].includes(entry.code))
        rule(
          kind === "files"
            ? "validate and apply judge files as a cluster does"
            : "the command line moves on, and exits as documented",
          entry.code === Number(code),
          () => brief(entry),
        );
    }
    for (const [label, status] of [
      ["nothing sent", 404],
      ["as a cluster", 400],
    ]) {
      for (const entry of labelled(play, label).filter(sure))
        rule("validate and apply judge files as a cluster does", entry.status === status, () => brief(entry));
    }
  },

  start({ rule }, { facts }) {
    rule("up and down do what they say", facts.submitted === 201 && !facts.survivors.length, () => canon(facts));
    for (const fact of ["strangerIgnored", "clearTextRefused"])
      if (fact in facts) rule("a link needs the token, and TLS is verified", facts[fact], () => canon(facts));
  },
};

/** A try that got no answer may land at any later time. Any other is overwritten by the next that is answered. */
function settings({ rule, plays }) {
  for (const [name, list] of groupBy(
    plays.filter(({ scene }) => scene === "settings"),
    ({ facts }) => facts.name,
  )) {
    const sets = list.flatMap((play) => labelled(play, "set"));
    const done = sets.filter(({ status }) => [200, 201].includes(status)).sort((a, b) => a.answered - b.answered);
    for (const read of list
      .flatMap((play) => labelled(play, "read"))
      .filter(({ status }) => [200, 404].includes(status))) {
      const [number, known] = [
        read.status === 200 ? SETTINGS[name][3](read.json) : NaN,
        done.findLast(({ answered }) => answered < read.asked),
      ];
      const possible = (set) =>
        set.number === number && set.asked < read.answered && (number >= known.number || !sure(set));
      if (known)
        rule(
          "a setting reads as it was last answered",
          sets.some(possible),
          () =>
            `${name} read ${number} after ${known.number} was answered at ${seconds(known.answered)} s: ${brief(read)}`,
        );
    }
  }
}

function speed({ rule, finals, history, record }) {
  const runs = [...finals.values()]
    .filter(({ runbook, status, id }) => runbook === "deep" && status === "completed" && id.split("-").length === 2)
    .slice(20)
    .map(({ mode, started_at: from, ended_at: to }) => ({
      mode,
      from: Date.parse(from) - record.epoch,
      to: Date.parse(to) - record.epoch,
    }))
    .filter(({ from, to }) => history.calm(from, to));
  const [fast, slow] = ["speculative", "serial"].map((mode) =>
    runs.filter((run) => run.mode === mode).map(({ from, to }) => to - from),
  );
  if (fast.length >= 5 && slow.length >= 3)
    rule(
      "a predictable runbook takes about half as long",
      median(fast) <= 0.6 * median(slow),
      () => `medians of ${median(fast).toFixed(0)} and ${median(slow).toFixed(0)} ms`,
    );
}

/** The window starts at four calls, and is at most twice a load that was answered. Each coordinator may be one call off. */
function room({ rule, calls, record, history }) {
  const moves = calls
    .filter(({ server, replied }) => server === "quiet" && replied)
    .flatMap((call) => [
      { at: call.arrived, call, opens: true },
      { at: call.replied, call },
    ])
    .sort((a, b) => a.at - b.at);
  const [open, load] = [new Set(), new Map()];
  let shown = 0;
  for (const { at, call, opens } of moves) {
    if (!opens) {
      open.delete(call);
      shown = Math.max(shown, load.get(call));
      continue;
    }
    const guesses = [...open].filter(({ guess }) => guess).length;
    if (call.guess && history.calm(at, at))
      rule(
        "guesses use only the room that a server has shown",
        guesses < Math.max(4, 1.25 * shown) + record.options.coordinators,
        () => `${guesses} guesses were open at ${seconds(at)} s, and the most that had been answered was ${shown}`,
      );
    open.add(call);
    open.forEach((one) => load.set(one, Math.max(load.get(one) ?? 0, open.size)));
  }
}

/** Over all three workloads. */
function expiry({ rule, record, triesOf }) {
  const all = [
    ...record.tries.map((entry) => ({ ...entry, ns: "default" })),
    ...record.newer.tries,
    ...[...triesOf.values()].flat().map((entry) => ({
      ...entry,
      state: isState(entry) ? entry.json : undefined,
      gone: entry.json?.workflow_status,
    })),
  ];
  for (const [name, tries] of groupBy(all, ({ ns, wf, state }) => `${ns}/${state?.id ?? wf}`)) {
    const end = tries.find(({ state }) => state?.ended_at)?.state;
    for (const entry of tries.filter(({ status }) => status === 410)) {
      const age =
        entry.answered - (end ? Date.parse(end.ended_at) - record.epoch : Math.min(...tries.map(({ asked }) => asked)));
      if (end || tries.some(({ verb, label }) => (verb ?? label) === "submit"))
        rule(
          "history goes only by age, and says how it ended",
          record.options.history && age >= record.options.history * 1000 - 500 && (!end || entry.gone === end.status),
          () => `${name} was gone after ${seconds(age)} s, as ${entry.gone}`,
        );
    }
  }
}
