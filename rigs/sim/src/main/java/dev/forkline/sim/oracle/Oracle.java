package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.protocol.CopyMessage;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.script.Script;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.script.Toolbox;
import dev.forkline.sim.world.World;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Is told each thing as it happens, and throws a {@link Violation} at the first that must not. */
public final class Oracle {
  private final World world;
  private final List<Script> scripts;
  private final int serverLimit;
  private final History history = new History();
  private final WriteRules writes;
  private final LogRules log;
  private final UndoRules undos;
  private final RestoreRules restores;
  private final OpenWriteRules openWrites = new OpenWriteRules(history);

  public Oracle(World world, List<Script> scripts, int serverLimit) {
    this.serverLimit = serverLimit;
    this.world = world;
    this.scripts = scripts;
    writes = new WriteRules(world, history);
    restores = new RestoreRules(world);
    undos = new UndoRules(world, history);
    log = new LogRules(world, history, scripts, writes);
  }

  /** A batch was cut. Even if it never commits, a follower may have put it on its disk. */
  public void proposed(Batch batch) {
    for (Fact fact : batch.facts()) {
      switch (fact) {
        case Fact.StepCommitted(var key, _, var step) ->
            requireReal(key, step.args(), step.output(), step.error());
        case Fact.Advanced(var key, _, _, var progress)
            when progress.phase() instanceof Phase.Ended end ->
            requireReal(key, end.output(), end.error());
        case Fact.WriteChanged(Write(var order, _)) -> requireReal(order.id(), order.args());
        default -> {}
      }
    }
  }

  private static void requireReal(Object subject, @Nullable Object... values) {
    for (Object value : values) {
      require(
          !String.valueOf(value).contains(Exchange.INVENTED), "no guess reaches the log", subject);
    }
  }

  /** {@code skew} is how far the clock of the leader that cut it was ahead of true time. */
  public void committed(Batch batch, long term, long skew) {
    log.committed(batch, term, skew);
    openWrites.committed(batch);
    undos.committed(batch);
  }

  /** A client sends a request. Returns the check for its answer. */
  public Consumer<Reply> asked(Request request) {
    return new AnswerRules(world, history).asked(request);
  }

  /** A leader shows a step to metrics and logs. */
  public void observed(WorkflowKey workflow, StepRecord step) {
    require(history.course(workflow).steps.contains(step), "only commits are observed", workflow);
  }

  /**
   * A leader shows a phase to metrics and logs. One that came and went in a batch is not logged.
   */
  public void observed(WorkflowKey workflow, Phase phase) {
    Course course = history.course(workflow);
    require(
        !(phase instanceof Phase.Ended) || course.states.getLast().phase().equals(phase),
        "only commits are observed",
        workflow);
  }

  /** A leader takes its last look at a write. Its node may freeze before it is dispatched. */
  public void released(ToolCall write) {
    writes.checkNotHeld(write);
    Deed deed = history.deedsByAttempt.get(write.id());
    if (deed != null) { // One without an intent is caught when it is dispatched.
      restores.checkRelease(deed);
    }
  }

  /** A new leader is made to evaluate a workflow's begun step differently. */
  public void reread(WorkflowKey key) {
    history.dossier(key).reread = true;
  }

  /** A leader hands a write to a worker. */
  public void dispatched(ToolCall write, WorkerId worker) {
    writes.checkDispatch(write, worker);
    history.orderedAt.putIfAbsent(write.id(), world.now());
  }

  /** A guard lets a guess or a hedge through. From now on it counts that as open. */
  public void guardAdmittedSpeculation() {
    history.firstSpeculatedAt = Math.min(history.firstSpeculatedAt, world.now());
  }

  /** A leader writes to another shard about copies. */
  public void consulted(CopyMessage message) {
    if (message instanceof CopyMessage.Questions asked) {
      history.questions.note(asked, world.now());
    }
  }

  /** A leader meets a planted bug, and may set a workflow aside with all that it has not logged. */
  public void leaderThrew() {
    history.lastThrownAt = world.now();
  }

  /** A leader orders a hedge. */
  public void hedged(CallGate.Target read) {
    int step = requireNonNull(read.read()).step();
    history.hedges.add(new History.Hedge(read.namespace(), step, read.args(), world.now()));
  }

  /** A leader orders a read, as one that follows the step {@code after}. */
  public void ordered(ToolCall read, Version version) {
    int after = version.after();
    int round = version.round();
    history.glimpses.compute(read.id(), (_, _) -> version.glimpse());
    if (version.nonce().equals("probe")) {
      history.probes.add(read.id());
    }
    history.rounds.put(read.id(), new History.Round(after, round));
    history.orderedAt.putIfAbsent(read.id(), world.now());
  }

  /** A coordinator has work of this namespace that waits for room. */
  public void waitsForRoom(String namespace) {
    history.lackedRoomAt.put(namespace, world.now());
  }

  /** A leader has a call for a pool, and finds no worker in it. */
  public void foundEmpty(PoolId pool) {
    history.emptyAt.put(pool, world.now());
  }

  /** For one pool's line. {@code alone} says that its speed is the only fault. */
  public LineRules lineRules(boolean alone) {
    return new LineRules(world, history, alone);
  }

  /** A worker takes on a read. */
  public void arrived(ToolCall read) {
    history.arrivals.put(read.id(), world.now());
  }

  /** A request leaves a worker. {@code overdue} marks a write that leaves after its deadline. */
  public Exchange sent(ToolCall call, WorkerId worker, boolean overdue) {
    var exchange = new Exchange(history.exchanges.size(), call, worker, world.now());
    exchange.overdue = overdue;
    exchange.glimpse = history.glimpses.get(call.id());
    exchange.arrivedAt = history.arrivals.getOrDefault(call.id(), world.now());
    history.exchanges.add(exchange);
    checkLimit(exchange);
    exchange.probe = history.probes.contains(call.id());
    new CacheRules(world, history).checkSent(exchange);
    new LockRules(world, history).checkSent(exchange, scripts);
    new PaceRules(world, history).checkSent(exchange);
    if (exchange.tool.name().equals(Toolbox.FIND)) {
      new SettleRules(world, history).checkSent(exchange);
      return exchange;
    }
    new RetryRules(world, history).checkSent(exchange);
    if (call.idempotencyKey() != null) {
      writes.checkSent(exchange);
      openWrites.checkSent(exchange);
    } else {
      new ReadRules(world, history).checkSent(exchange);
      new GlimpseRules(world, history).checkSent(exchange);
      new CopyRules(world, history).checkSent(exchange);
      new PreparationRules(world, history).checkSent(exchange, scripts);
      if (!exchange.probe) {
        history.dossier(call.workflow()).reads.add(exchange);
      }
    }
    return exchange;
  }

  /** An operator defines a tool anew. Every coordinator will have that by {@code knownBy}. */
  public void redefined(Tool before, Tool after, long knownBy) {
    history.redefinitions.add(new History.Redefinition(after, world.now(), knownBy));
    if (before.maxConcurrency() != after.maxConcurrency() || before.maxRate() != after.maxRate()) {
      history.relimited.add(after.name());
    }
  }

  /** Each node learns of a changed limit in its own time, so such a tool's is not judged. */
  private void checkLimit(Exchange sent) {
    String namespace = sent.call.workflow().namespace();
    checkLimit(
        sent,
        history.relimited.contains(sent.tool.name()) ? 0 : sent.tool.maxConcurrency(),
        each ->
            each.tool.name().equals(sent.tool.name())
                && each.call.workflow().namespace().equals(namespace),
        "a tool has no more calls open than it declares");
    checkLimit(
        sent,
        serverLimit,
        each -> !each.tool.name().equals(Toolbox.PAGE),
        "a server has no more calls open than is declared for it");
  }

  private void checkLimit(Exchange sent, int limit, Predicate<Exchange> counts, String rule) {
    boolean strict = world.mix().harmsOnlyCoordinators();
    if (limit > 0 && counts.test(sent) && (strict || !sent.overdue)) {
      long open =
          history.exchanges.stream()
              .filter(each -> each.outcome == null && counts.test(each))
              .filter(each -> strict || each.holdsAPlace(world.now()))
              .count();
      require(open <= limit, rule, sent);
    }
  }

  /** A tool makes a reply's body. For a write, that is its effect on the world. */
  public void performed(Exchange exchange, Json body) {
    exchange.body = body;
    if (exchange.call.idempotencyKey() != null) {
      writes.checkEffect(exchange);
    }
  }

  /** What a check finds at the tool. */
  public Json effectsSoughtBy(Exchange check) {
    return Json.array(new SettleRules(world, history).effectsSoughtBy(check));
  }

  /** What a person would find at the tool: the write's result, if it has one. */
  public @Nullable Json effectOf(WriteId write) {
    return deed(write).sent.stream()
        .map(exchange -> exchange.body)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Whether the tool is still working on this write, so that nobody could tell yet. */
  public boolean isAtTool(WriteId write) {
    return deed(write).sent.stream().anyMatch(exchange -> exchange.isOpen(world.now()));
  }

  /** A leader hears a person's word on a write's first so many attempts. */
  public void resolving(WriteId write, int attempts, Request.Resolve word) {
    Deed deed = deed(write);
    deed.resolved = true;
    restores.resolving(deed, word);
    if (word.output() == null) {
      // After a restore, the count includes an attempt that only the old cluster may have made.
      int logged = Math.min(attempts, deed.intents.size());
      deed.cleared = Math.max(deed.cleared, logged);
      deed.writtenOff = Math.max(deed.writtenOff, word.force() ? logged : 0);
    }
  }

  /** Null unless its step has {@code at_once}. */
  public @Nullable Integer indexOf(WriteId write) {
    int width = deed(write).course.script.groups().atOnce(ScriptStep.indexOf(write.step()));
    return width == 0 ? null : Integer.valueOf(write.item());
  }

  public void sendingRest(WorkflowKey sharer) {
    restores.sendingRest(sharer);
  }

  private Deed deed(WriteId write) {
    return requireNonNull(history.deeds.get(write));
  }

  /** Every coordinator now holds this tool's writes, or some no longer does. */
  public void held(String tool, boolean everywhere) {
    writes.held(tool, everywhere);
  }

  public void restored() {
    restores.restored(history);
  }

  public void died(WorkerId worker) {
    history.diedAt.put(worker, world.now());
  }

  public void deposed(int shard, long term) {
    history.depositions.putIfAbsent(List.of((long) shard, term), world.now());
    unsettled();
  }

  /** A read's result has reached a leader. */
  public void heardEndOf(CallId read, WorkerId from) {
    history.heardAt.putIfAbsent(new History.Result(read, from), world.now());
  }

  public void workersLinkToSome() {
    history.workersLinkToSome = true;
  }

  /** Some leader cannot tell just now which reads are open. */
  public void unsettled() {
    history.unsettledAt.add(world.now());
  }

  public boolean hasGuessesOpen() {
    return history.exchanges.stream()
        .anyMatch(exchange -> exchange.call.speculative() && exchange.isOpen(world.now()));
  }
}
