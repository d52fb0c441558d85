// Judges the newer workload's workflows, from the documents alone.
// A call's `arrived` is never before it was sent, and its `replied` never after Forkline had the reply. Each is used as the bound that cannot accuse falsely.

import { canon, ended, finalOf, groupBy, same, sameEnd, seconds } from "../util.mjs";
import { judgeControls } from "./controls.mjs";
import { judgeGlimpses } from "./glimpses.mjs";
import { judgeLimits } from "./limits.mjs";
import { argumentsOf, isWrite, millis, PREPARED, RUNBOOKS, TOOLS, valueAt } from "./workload.mjs";

/** What the documents allow for a reply to travel, and for two coordinators' clocks to differ. */
const [DELIVERY, CLOCKS] = [1000, 400];
const [MINUTE, SHORTEST_TIMEOUT, QUICKEST_COMMIT] = [60_000, 600, 2];
const nameOf = ({ ns, wf }) => `${ns}/${wf}`;
const least = (list, of) => list.reduce((low, item) => Math.min(low, of(item)), Infinity);
const countOf = (state) => (state.steps_from ?? 0) + state.steps.length;
const brief = ({ state, body, ...entry }) =>
  canon({
    ...entry,
    asked: seconds(entry.asked),
    answered: seconds(entry.answered),
    shows: state && [state.status, state.steps && countOf(state)],
  });

export function checkNewer(record, rule, history) {
  const { calls, tries, events } = record.newer;
  const triesOf = groupBy(
    tries.toSorted((a, b) => a.answered - b.answered),
    (entry) => nameOf({ ...entry, wf: entry.state?.id ?? entry.wf }),
  );
  const finals = new Map(
    [...triesOf]
      .map(([name, list]) => [
        name,
        finalOf(list.map(({ state }) => state).filter((state) => state?.steps && !state.steps_from)),
      ])
      .filter(([, state]) => state),
  );
  const world = {
    record,
    rule,
    history,
    calls,
    triesOf,
    finals,
    callsOf: groupBy(calls, nameOf),
    eventsOf: groupBy(events, nameOf),
    extrasAt: groupBy([...guessesAndHedges(calls), ...earlyReads(calls, finals)], ({ tool }) => TOOLS[tool].server),
    byKey: groupBy(
      calls.filter(({ key }) => key),
      ({ key }) => key,
    ),
  };
  for (const name of triesOf.keys()) beforeSubmission(world, name);
  for (const [name, final] of finals)
    for (const judge of [answers, longPolls, serialRun, endings, judgeGlimpses]) judge(world, name, final);
  effects(world);
  judgeLimits(world);
  judgeControls(world);
  for (const entry of tries) {
    const usual = {
      submit: entry.body?.input?.rival ? [409, 410] : [200, 201],
      prepare: [RUNBOOKS[entry.body?.runbook]?.prepare ? 202 : 400],
      get: [200, 404],
      cancel: [200],
      resume: [200, 201],
    }[entry.verb] ?? [200, 409];
    const fits =
      [0, 410, 429, 503, ...usual].includes(entry.status) &&
      !entry.state?.unreadable &&
      (![429, 503].includes(entry.status) || entry.retryAfter);
    rule(
      entry.verb === "prepare"
        ? "only a runbook that opts in is prepared"
        : entry.body?.input?.rival
          ? "an id is created once"
          : "statuses are documented ones",
      fits,
      () => brief(entry),
    );
  }
  return finals;
}

function beforeSubmission({ rule, triesOf, callsOf, finals }, name) {
  const tries = triesOf.get(name);
  const submitted = least(
    tries.filter(({ verb }) => verb === "submit"),
    ({ asked }) => asked,
  );
  const calls = callsOf.get(name) ?? [];
  for (const call of calls.filter(({ tool }) => isWrite(tool)))
    rule(
      "a write belongs to a workflow that exists",
      finals.has(name) || tries.some(({ status }) => status === 410),
      () => canon(call),
    );
  const preparation = tries.find(({ verb }) => verb === "prepare");
  if (!preparation) return;
  for (const entry of tries.filter(
    ({ verb, answered, status }) => verb === "get" && answered < submitted && [200, 404].includes(status),
  ))
    rule("a preparation shows nothing", entry.status === 404, () => brief(entry));
  for (const call of calls.filter(({ arrived }) => arrived < submitted))
    rule(
      "a preparation makes only its first reads",
      call.guess && PREPARED[preparation.body.runbook]?.includes(call.step),
      () => canon(call),
    );
}

function answers({ record, rule, triesOf, eventsOf }, name, final) {
  const [tries, events] = [triesOf.get(name), eventsOf.get(name) ?? []];
  const shown = tries.filter(({ state }) => state?.steps);
  const fixed = ({ started_at: start, prepared_at: prepared, input, mode, priority, runbook, namespace }) => [
    start,
    prepared,
    input,
    mode,
    priority,
    runbook,
    namespace,
  ];
  for (const entry of tries.filter(({ state, status }) => state?.steps || status === 404)) {
    const [earlier, where] = [
      shown.filter((other) => other.answered < entry.asked).map((other) => other.state),
      () => brief(entry),
    ];
    if (!rule("what was accepted is never 404", entry.state || !earlier.length, where) || !entry.state) continue;
    const { state } = entry;
    const most = Math.max(
      0,
      ...earlier.map(countOf),
      ...events.filter((event) => event.event === "step" && event.at < entry.asked).map((event) => event.id),
    );
    const left = state.steps_from ?? 0;
    rule("an answer never has fewer steps", countOf(state) >= most, where);
    rule(
      "an answer is a prefix of the last",
      same(state.steps, final.steps.slice(left, countOf(state))) &&
        same(fixed(state), fixed(final)) &&
        countOf(state) <= final.steps.length,
      where,
    );
    rule(
      "an end or a cancel is never taken back",
      earlier.every(
        (one) => (!ended(one.status) || one.status === state.status) && (!one.cancelled || state.cancelled),
      ),
      where,
    );
    if (entry.from !== undefined)
      rule("from leaves out the first steps", left === Math.min(entry.from, countOf(state)), where);
    if (state.waiting?.for === "hold") rule("a namespace sees nothing of another", entry.ns === "held", where);
  }
  for (const event of events) {
    const fits =
      event.event === "step"
        ? event.id === event.expected && same(event.data, final.steps[event.id - 1])
        : sameEnd(event.data, final) && event.expected === final.steps.length + 1;
    rule("events are the steps, once and in order", fits, () => canon(event));
  }
  const body = tries.find(({ verb }) => verb === "submit")?.body;
  if (body)
    rule(
      "a namespace sees nothing of another",
      name.startsWith(`${final.namespace}/`) &&
        same(
          [final.input, final.mode, final.priority ?? "normal"],
          [body.input, body.mode ?? "speculative", body.priority ?? "normal"],
        ),
      () => name,
    );
  rule("an id is created once", tries.filter(({ status }) => status === 201).length <= 1, () => name);
  rule(
    "every workflow ends",
    ended(final.status),
    () => `${name}: ${canon({ ...final, steps: final.steps.length, input: undefined })}`,
  );
  rule(
    "every workflow can be read at the end",
    tries.some(({ state, status, asked }) => (state?.steps || status === 410) && asked >= record.lastReads),
    () => name,
  );
}

function longPolls({ record, rule, triesOf, history }, name, final) {
  for (const entry of triesOf.get(name).filter(({ poll }) => poll)) {
    const { poll, state, asked, answered, node } = entry;
    if (state?.steps && state.status === poll.while && !(countOf(state) > poll.after))
      rule("a long poll waits", answered - asked >= poll.wait * 1000 - 20, () => brief(entry));
    const end = Math.max(asked, Date.parse(final.ended_at) - record.epoch);
    if (state && end < answered && history.calm(asked, answered))
      rule("a long poll answers when there is news", answered - end < 2000, () => brief(entry));
    const stop = record.spans.find(
      (span) => span.kind === "term" && span.node === node && asked + 500 < span.from && span.from < answered,
    );
    if (stop && !history.harmed(node, asked, answered, ["pause", "cut", "kill"]) && entry.broke !== "time") {
      rule(
        "a stopping node answers its long polls",
        entry.status && answered - stop.from < 22_000,
        () => `SIGTERM at ${seconds(stop.from)} s: ${brief(entry)}`,
      );
    }
  }
}

/** Walks the runbook beside the last answer. `turn` and `barrier` are the earliest that the step's turn, and the last write, wait, approval or poll's end, can have been. */
function serialRun(world, name, final) {
  const { rule, triesOf, callsOf, finals, record } = world;
  const [tries, own, book] = [triesOf.get(name), callsOf.get(name) ?? [], RUNBOOKS[final.runbook]];
  const asked = (verb) =>
    least(
      tries.filter((entry) => entry.verb === verb),
      (entry) => entry.asked,
    );
  const before = final.resumed_from && finals.get(`${final.namespace}/${final.resumed_from}`);
  // A resume that got no answer is recorded under the old id.
  const begun = before
    ? least(
        [...tries, ...triesOf.get(`${final.namespace}/${before.id}`)].filter(({ verb }) => verb === "resume"),
        (entry) => entry.asked,
      )
    : tries.some(({ verb }) => verb === "submit")
      ? asked("submit")
      : 0;
  const inherited = before ? before.steps.length - 1 : 0;
  if (before)
    rule(
      "a resume keeps the steps",
      same(before.steps.slice(0, -1), final.steps.slice(0, inherited)) && before.priority === final.priority,
      () => name,
    );
  const version = final.runbook === "versioned" ? (final.steps[0]?.args?.version ?? 0) : undefined;
  const run = {
    name,
    final,
    own,
    begun,
    tries,
    turn: begun,
    barrier: before ? begun : 0,
    replies: {},
    scope: { input: final.input, steps: {}, version, workflow: { started_at: final.prepared_at ?? final.started_at } },
    prepared: tries.find(({ verb }) => verb === "prepare"),
    cancel: tries.find(({ verb, status }) => verb === "cancel" && status === 200),
  };
  if (final.prepared_at) {
    const fits =
      run.prepared &&
      final.mode !== "serial" &&
      same([run.prepared.body.runbook, run.prepared.body.input], [final.runbook, final.input]);
    rule(
      "only its own preparation is adopted",
      before || (fits && Date.parse(final.started_at) - Date.parse(final.prepared_at) <= 60_000 + CLOCKS),
      () => `${name}: ${final.prepared_at}, ${final.started_at}`,
    );
  }
  let reached = 0;
  for (const [index, step] of book.steps.entries()) {
    const [entry, runs] = [final.steps[index], !step.if || valueAt(run.scope, step.if)];
    reached = index;
    if (
      entry &&
      !rule(
        "steps come in order, and conditions hold",
        entry.id === step.id && (entry.status === "skipped") === !runs,
        () => `${name}/${step.id}`,
      )
    )
      return;
    if (index >= inherited && runs) {
      if (step.tool) toolStep(world, run, step, entry, book.steps[index + 1]);
      if (step.wait && entry) {
        run.barrier = run.turn += millis(step.wait);
        const seen = tries.find(({ state }) => state?.steps && countOf(state) > index);
        rule(
          "a timer is never cut short",
          Math.min(
            seen.answered,
            least(
              own.filter((call) => call.step === book.steps[index + 1].id && TOOLS[call.tool].effect !== "read"),
              (call) => call.arrived,
            ),
          ) >=
            run.turn - 5,
          () => `${name}/${step.id}`,
        );
      }
      if (
        step.approval &&
        entry &&
        rule("an approval was decided by someone", final.dry_run || asked("approve") < Infinity, () => name) &&
        !final.dry_run
      )
        run.barrier = run.turn = Math.max(run.turn, asked("approve"));
    }
    if (!entry || (entry.status === "failed" && !entry.carried_on)) break;
    if (step.end && runs) {
      rule(
        "a completed workflow is whole",
        final.steps.length === index + 1 && (final.status === step.end || final.cancelled),
        () => name,
      );
      break;
    }
    run.scope.steps[step.id] = entry.status === "completed" ? (entry.output ?? null) : null;
  }
  for (const call of own.filter(({ tool, step }) => isWrite(tool) && !step.startsWith("notice:"))) {
    const index = book.steps.findIndex(({ id }) => id === call.step);
    rule(
      "no write is sent for a step that was not reached",
      index <= reached && index >= inherited && !final.dry_run,
      () => canon(call),
    );
  }
  if (final.status === "completed" && !book.steps[reached].end)
    rule(
      "a completed workflow is whole",
      final.steps.length === book.steps.length &&
        same(final.output ?? null, book.output ? valueAt(run.scope, book.output) : null),
      () => name,
    );
  if (version !== undefined) {
    const known = record.newer.controls.findLast(
      ({ what, ns, status, answered }) =>
        what === "runbook" && ns === final.namespace && status === 200 && answered < begun,
    );
    if (known && final.steps.length)
      rule(
        "a definition counts from its answer on",
        version >= known.version,
        () => `${name} ran version ${version}, after ${canon(known)}`,
      );
  }
}

/** Times are compared as instants, since they may be written in two ways. */
const alike = (a, b) => same(a?.t ? { ...a, t: Date.parse(a.t) } : a, b?.t ? { ...b, t: Date.parse(b.t) } : b);

function toolStep(world, run, step, entry, next) {
  const { rule, calls, byKey, history } = world;
  const { name, final } = run;
  const [wanted, writes, stepsTurn] = [argumentsOf(step, run.scope), isWrite(step.tool), run.turn];
  const listed = (value) => (step.for_each ? (value ?? []) : entry.status === "completed" ? [value] : []);
  const rows = entry
    ? listed(entry.output).map((value) => (step.on_item_error ? value : { status: "completed", output: value }))
    : [];
  let [last, stopped] = [run.turn];
  for (const [item, args] of wanted.entries()) {
    const [row, where] = [rows[item], (more = "") => `${name}/${step.id} ${more}`];
    const attempts = run.own.filter(
      (call) => call.step === step.id && (writes ? call.args.op === args.op : alike(call.args, args)),
    );
    for (const call of writes ? attempts : []) {
      rule("a write has the serial arguments, and no guess", same(call.args, args) && !call.guess, () =>
        where(canon(call)),
      );
      rule("a write waits for every earlier step", call.arrived >= run.turn && !stopped, () => where(canon(call)));
      if (run.cancel)
        rule("after a cancel, only a released write arrives", run.turn < run.cancel.answered, () => where(canon(call)));
      // A for_each that fails as a whole may show no outputs.
      if (call.effect && ended(final.status) && (row || !step.for_each || entry?.status === "completed"))
        rule("an effect is recorded", row?.output?.n === call.n, () => where(canon(call)));
    }
    if (row && step.on_item_error) {
      const cause =
        row.status === "completed"
          ? !row.error
          : row.error &&
            row.output === null &&
            !attempts.some(({ effect }) => effect) &&
            (args.i === "bad" || args.i === "down" || !history.calm(stepsTurn, stepsTurn + 10_000));
      rule(
        "each item has a true row",
        row.index === item && row.item === args.i && (rows.length === wanted.length || final.cancelled) && cause,
        () => where(canon(row)),
      );
    }
    if (row?.status !== "completed") {
      const settled = attempts.filter(({ replied }) => replied);
      if (writes && settled.length)
        run.turn = last = Math.max(
          run.turn,
          least(settled, (call) => (step.timeout ? call.arrived : call.replied)),
        );
      if (writes && !step.on_item_error && !attempts.some(({ effect }) => effect)) stopped = true;
      continue;
    }
    const [call, shownArgs] = [calls[row.output?.n], step.for_each ? entry.args[item] : entry.args];
    const mine = call && nameOf(call) === name;
    const real =
      call &&
      call.tool === step.tool &&
      same(call.output, row.output) &&
      alike(call.args, shownArgs) &&
      (step.idempotency_key && !mine ? call.args.key === args.key : alike(call.args, args));
    const large = JSON.stringify([row.output, args]).includes('"#');
    const kind = TOOLS[step.tool].job
      ? "a job gives its whole result"
      : large
        ? "a large value is unchanged"
        : call && !mine && !writes
          ? "a shared reply is for the same question"
          : "an output is a real reply to the serial arguments";
    if (!rule(kind, real, () => where(canon({ entry, call })))) continue;
    rule("a namespace sees nothing of another", call.ns === final.namespace, () => where(canon(call)));
    const finished = entry.resolved
      ? call.arrived
      : least(writes ? byKey.get(call.key).filter(({ output }) => output) : [call], (one) => one.replied);
    if (writes) sharedKey(world, run, step, entry, call, mine);
    else committedRead(world, run, step, entry, call, mine, stepsTurn);
    last = Math.max(last, finished);
    if (writes) run.turn = last;
  }
  if (entry?.status === "failed") failure(world, run, step, entry, next, stepsTurn);
  run.turn = last;
  // A reply that may have been asked for again says nothing of when later reads were first wanted.
  if (!TOOLS[step.tool].fresh_for && entry?.output?.n) run.replies[step.id] = calls[entry.output.n]?.replied;
  if (writes && TOOLS[step.tool].affects) run.partial = { at: last, tools: TOOLS[step.tool].affects };
  else if (writes || step.until) run.barrier = last;
}

function sharedKey({ rule, history }, { name, turn }, step, entry, call, mine) {
  if (mine) return;
  rule(
    "a shared write names its sender",
    step.idempotency_key && entry.shared_from === call.wf,
    () => `${name}/${step.id} ${canon(entry)}`,
  );
  if (!entry.resolved && step.idempotency_key && !history.harmed(call.worker, call.arrived, turn)) {
    rule(
      "a shared key ends with its window",
      turn - call.replied <= millis(step.idempotency_window) + CLOCKS + DELIVERY + history.lag(call.replied),
      () => `${name}/${step.id}, whose turn came after ${seconds(turn)} s, shares ${canon(call)}`,
    );
  }
}

function committedRead({ rule, history, record }, run, step, entry, call, mine, turn) {
  const { name, final, begun } = run;
  const [tool, where] = [
    TOOLS[step.tool],
    (more = "") =>
      `${name}/${step.id} (${final.mode}), whose turn came after ${seconds(turn)} s, ${more}has ${canon({ ...call, asks: undefined })}`,
  ];
  const barrier = Math.max(
    run.barrier,
    run.partial?.tools.includes(step.tool) ? run.partial.at : 0,
    step.until && !mine ? begun : 0,
  );
  if (barrier)
    rule(
      mine ? "a read follows earlier writes and approvals" : "a shared read follows the workflow's own barriers",
      call.arrived >= barrier - 5,
      () => where(`and whose barrier after ${seconds(barrier)} s, `),
    );
  if (tool.fresh_for)
    rule(
      "a read is fresh at its turn",
      turn - call.arrived <= millis(tool.fresh_for) + (history.calm(call.arrived, turn) ? 20 : CLOCKS),
      where,
    );
  if (tool.effect === "live-read")
    rule("a live-read waits for every earlier step", call.arrived >= turn - 5 && !call.guess, where);
  if (final.mode === "serial")
    rule("a serial workflow starts nothing early", call.arrived >= turn - 5 && !call.guess, where);
  if (step.until) rule("steps come in order, and conditions hold", call.output.done, where);
  if (step.timeout && mine)
    rule(
      "a reply after the step's time-out is dropped",
      call.replied - call.arrived - history.pausedFor(call.worker, call.arrived, call.replied) <=
        millis(step.timeout) + DELIVERY,
      where,
    );
  if (mine && call.arrived < begun)
    rule("only its own preparation is adopted", final.prepared_at || entry.shared, where);
  if (step.tool === "moving") {
    const known = record.newer.controls.findLast(
      ({ what, ns, status, answered }) =>
        what === "tool" && ns === final.namespace && status === 200 && answered < begun,
    );
    if (known && !run.prepared)
      rule("a definition counts from its answer on", call.version >= known.version, () =>
        where(`after version ${known.version}, `),
      );
  }
  if (mine) return;
  rule("a shared read says so, and was asked for", entry.shared && tool.share_for && final.mode !== "serial", where);
  const inputs =
    final.mode === "parallel" && !final.prepared_at
      ? Object.values(step.from).map((path) => run.replies[`${path}`.split(".")[1]] ?? 0)
      : [];
  const wanted = Math.max(final.prepared_at && run.prepared ? run.prepared.asked : begun, barrier, ...inputs);
  if (tool.share_for === "fresh")
    return rule("a fresh shared call follows the submission", call.arrived >= begun - 5, where);
  // A reply that lies unread before a paused worker is a call that is still open.
  if (tool.share_for && !history.harmed(call.worker, call.arrived, wanted, ["pause"])) {
    rule(
      "a shared reply is no older than share_for",
      wanted - call.replied <= millis(tool.share_for) + DELIVERY + history.lag(call.replied),
      () => where(`and which wanted it after ${seconds(wanted)} s, `),
    );
  }
}

/**
 * For each attempt, the cluster's own delays so far, which extend retry_for: in a fault, whatever of a gap outlasts the
 * longest backoff and the Retry-After. A new leader backs off afresh, which a gap under half of that backoff proves.
 * It cannot know how much of a backoff had passed, so in a gap that outlasts one, the delay begins as its leader stops.
 */
export function stallsBefore(name, attempts, history) {
  let [sum, backoff] = [0, 100];
  return attempts.map((call, i) => {
    const last = attempts[i - 1];
    if (!last) return 0;
    const gap = call.arrived - (last.replied ?? call.arrived);
    backoff = Math.min(10_000, 2 * backoff);
    if (history.calm(last.arrived, call.arrived)) return sum;
    if (last.replied && gap < backoff / 2) backoff = 200;
    const asked = 1000 * (last.retryAfter ?? 0);
    if (gap <= Math.max(backoff, asked)) return sum;
    const failed = call.arrived - gap;
    const stop = history.keptLeader(name, failed, call.arrived) ? Infinity : history.firstStop(failed, call.arrived);
    const served = Math.min(backoff, stop - failed);
    return (sum += gap - Math.max(served, asked));
  });
}

/** A hedge has no mark. It comes while its first attempt is open, and sooner than any step's time-out. */
function guessesAndHedges(calls) {
  const reads = groupBy(
    calls.filter(({ key }) => !key),
    (call) => `${nameOf(call)}/${call.step}/${canon(call.args)}`,
  );
  const isHedge = (call, first) => first && call.arrived < Math.min(first.replied, first.arrived + SHORTEST_TIMEOUT);
  return [...reads.values()].flatMap((list) => list.filter((call, i) => call.guess || isHedge(call, list[i - 1])));
}

/** An early read has no mark either. It comes before a reply to an earlier step can have been committed. */
function earlyReads(calls, finals) {
  return [...groupBy(calls, nameOf)].flatMap(([name, own]) => {
    const placeOf = (call) => RUNBOOKS[finals.get(name)?.runbook]?.steps.findIndex(({ id }) => id === call.step);
    const follows = (call, ms) => own.some((one) => placeOf(one) < placeOf(call) && call.arrived < one.replied + ms);
    // That reply may still have been on its way, so a later call is perhaps early.
    return own
      .filter((call) => !call.key && finals.get(name)?.mode !== "serial" && follows(call, DELIVERY))
      .map((call) => ({ ...call, perhaps: !follows(call, QUICKEST_COMMIT) }));
  });
}

/**
 * For each attempt, the time so far that used none of retry_for: for up to a minute, that of each failure while its server
 * had an extra call open, and of each 429 within a minute after one. That minute stands still in the cluster's `stalls`.
 */
export function sparedBefore(attempts, extras, stalls) {
  let [sum, until] = [0, Infinity];
  return attempts.map((call, i) => {
    if (!i) return sum;
    const { status, arrived, replied } = attempts[i - 1];
    const aftermath = status === 429 ? MINUTE : DELIVERY;
    const served = replied - stalls[i - 1];
    if (served > until) return sum;
    const mayCount = (extra) => status === 429 || !extra.perhaps;
    if (!extras.some((one) => mayCount(one) && one.arrived <= replied && arrived <= one.replied + aftermath))
      return sum;
    until = Math.min(until, served + MINUTE + DELIVERY);
    return (sum += call.arrived - arrived);
  });
}

/**
 * For each attempt, the time so far of refusals that a lost call can have caused, for one time-out of its tool, and of
 * those whose question about copies can have met a shard with no leader.
 */
export function copiedBefore(attempts, timeoutMs, history) {
  let sum = 0;
  return attempts.map((call, i) => {
    const last = attempts[i - 1];
    if (last && history.mayHaveLostCalls(last.arrived - timeoutMs, call.arrived)) sum += call.arrived - last.arrived;
    return sum;
  });
}

/** Joins such running sums. A gap between two attempts that has several excuses counts once. */
export function onceEach(...sums) {
  let total = 0;
  return sums[0].map((_, i) => (total += Math.max(...sums.map((sum) => sum[i] - (sum[i - 1] ?? 0)))));
}

function failure({ rule, history, extrasAt }, { name, final, own, tries }, step, entry, next, turn) {
  const attempts = own.filter((call) => call.step === step.id);
  const index = final.steps.indexOf(entry);
  const marked =
    next?.tool === "mark"
      ? least(
          own.filter((call) => call.step === next.id),
          (call) => call.arrived,
        )
      : Infinity;
  const over = Math.min(marked, tries.find(({ state }) => state?.steps && countOf(state) > index).answered);
  const where = () =>
    `${name}/${step.id} (${final.mode}): its turn came after ${turn.toFixed(0)} ms, and it had failed by ${over.toFixed(0)} ms with "${entry.error}". Attempts: ${canon(attempts.map(({ arrived, replied, status, worker }) => [arrived.toFixed(0), replied?.toFixed(0), status, worker]))}`;
  rule(
    "a step carries on only where it says so",
    Boolean(entry.carried_on) === Boolean(step.on_error) ||
      Boolean(final.cancelled || RUNBOOKS[final.runbook].deadline),
    where,
  );
  if (final.cancelled || RUNBOOKS[final.runbook].deadline || attempts.some(({ status }) => [400, 404].includes(status)))
    return;
  const limit = millis(step.retry_for ?? (step.on_error ? "15s" : "10m"));
  rule("a step gives up only after retry_for", over - turn >= limit - 5, where);
  const faulty = attempts.filter(
    (call) => call.status !== 200 || (step.timeout && call.replied - call.arrived > millis(step.timeout) - 200),
  );
  rule("a step fails only for a real cause", faulty.length, where);
  // A wait for another workflow's call counts against retry_for. A stall of Forkline's own must not.
  if (faulty.length && (!TOOLS[step.tool].share_for || final.mode === "serial"))
    rule("the tool gets the whole of retry_for", over - Math.max(turn, attempts[0].arrived) >= limit - 300, where);
  // After an outage, a last attempt is fair. A whole new series is not.
  const stalled = stallsBefore(name, attempts, history);
  const spared = sparedBefore(attempts, extrasAt.get(TOOLS[step.tool].server) ?? [], stalled);
  const copied = copiedBefore(attempts, millis(TOOLS[step.tool].timeout ?? "30s"), history);
  const excused = onceEach(stalled, spared, copied);
  const overdue = attempts.filter(
    (call, i) => call.arrived > Math.max(turn, attempts[0].arrived) + limit + 5000 + excused[i],
  );
  if (step.tool === "down" && attempts[0]?.arrived > turn)
    rule("retry_for does not start over", overdue.length <= 2, where);
  if (history.calm(turn, over) && marked < Infinity && step.tool === "down")
    rule("a step gives up once retry_for is over", over - turn <= limit + 4000 + (excused.at(-1) ?? 0), where);
}

function endings({ record, rule, triesOf, callsOf }, name, final) {
  const [book, own] = [RUNBOOKS[final.runbook], callsOf.get(name) ?? []];
  const cancels = triesOf.get(name).filter(({ verb }) => verb === "cancel");
  if (final.status === "cancelled" && !final.would_write) rule("only a cancel cancels", cancels.length, () => name);
  const answer = cancels.find(({ status }) => status === 200);
  if (answer)
    rule(
      "an answered cancel holds",
      ended(answer.state.status)
        ? sameEnd(final, answer.state)
        : final.cancelled && final.status !== "completed" && final.status !== "failed",
      () => `${name} is ${final.status}, after ${brief(answer)}`,
    );
  if (final.status === "failed" && book.deadline)
    rule(
      "a timer is never cut short",
      Date.parse(final.ended_at) - Date.parse(final.started_at) >= millis(book.deadline) - CLOCKS,
      () => `${name}: ${final.error}`,
    );
  else if (final.status === "failed")
    rule(
      "a workflow fails only with a step",
      final.steps.at(-1)?.status === "failed" || book.steps[final.steps.length - 1]?.end === "failed",
      () => `${name}: ${final.error}`,
    );
  if (book.on_failure && ended(final.status)) {
    const sent = own.filter(({ step, effect }) => step.startsWith("notice:") && effect).length;
    const due = final.status === "failed" && !final.dry_run;
    rule(
      "a failure sends one notice, and nothing else does",
      sent === Number(due),
      () =>
        `${name} is ${final.status} since ${seconds(Date.parse(final.ended_at) - record.epoch)} s, and sent ${sent}`,
    );
  }
}

function effects({ rule, calls, byKey, triesOf, history }) {
  const writes = calls.filter(({ tool }) => isWrite(tool));
  for (const [op, list] of groupBy(writes, ({ ns, args }) => `${ns}/${args.op}`)) {
    rule(
      "a write takes effect at most once",
      list.filter(({ effect }) => effect).length <= 1,
      () => `${op}: ${canon(list)}`,
    );
  }
  for (const list of byKey.values())
    rule(
      "one key has one body",
      list.every((call) => same(call.args, list[0].args) && call.ns === list[0].ns),
      () => canon(list),
    );
  for (const list of groupBy(
    writes.filter(({ effect, args }) => effect && args.key),
    ({ ns, args }) => `${ns}/${args.key}`,
  ).values()) {
    for (const [index, call] of list.slice(1).entries())
      rule("a shared key holds for its window", call.arrived - list[index].replied >= 3000 - 5, () =>
        canon([list[index], call]),
      );
  }
  for (const call of calls.filter(({ args }) => /^\w+:\d$/.test(args.q)))
    rule("a namespace sees nothing of another", call.args.q.startsWith(`${call.ns}:`), () => canon(call));
  for (const [name, tries] of triesOf) {
    const { state, answered } = tries.find((entry) => entry.state?.in_doubt && !entry.state.in_doubt.shared_from) ?? {};
    if (!state) continue;
    // It arose after this. An outage may then have kept it from being shown.
    const since = (tries.findLast((entry) => entry.state && entry.answered < answered) ?? tries[0]).answered;
    // A cancel forbids the resend of a write that has passed its step's time-out.
    rule(
      "only a lost worker puts a write in doubt",
      history.harmedWorkers(since - 60_000, answered) || (state.cancelled && state.runbook === "hurried"),
      () => `${name} at ${seconds(answered)} s: ${canon(state.in_doubt)}`,
    );
  }
}
