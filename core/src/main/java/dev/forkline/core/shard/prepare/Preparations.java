package dev.forkline.core.shard.prepare;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Handover;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.Effect.Observation.Fate;
import dev.forkline.core.shard.prepare.PreparationShelf.Name;
import dev.forkline.core.shard.progress.SubmissionCheck;
import dev.forkline.core.shard.reads.ReadParts;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.lint.StaleTime;
import dev.forkline.runbook.model.Runbook;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides which preparations a leader starts, and which submission adopts one. They live in its
 * memory alone, so a change of leader drops them.
 */
public final class Preparations {
  private final ReadParts parts;
  private final Context context;
  private final PreparationShelf shelf = new PreparationShelf();
  private final PreparationUptake turnout = new PreparationUptake();
  private final Map<Name, Runnable> programHolds = new HashMap<>();

  public Preparations(ReadParts parts) {
    this.parts = parts;
    context = parts.context();
  }

  /** Under an id that is taken, no submission could adopt anything. */
  public Reply on(Request.Prepare request, boolean idIsTaken) {
    Program program = context.node.catalog().program(request.key().namespace(), request.runbook());
    return SubmissionCheck.withRoomFor(
        context,
        request.key(),
        program,
        () -> judge(request, program, idIsTaken),
        new Reply.Prepared(null));
  }

  private Reply judge(Request.Prepare request, @Nullable Program program, boolean idIsTaken) {
    Reply refusal =
        SubmissionCheck.refusal(
            context,
            request.key(),
            request.runbook(),
            program,
            request.input(),
            Dialect.SORTING.rules());
    if (refusal != null) {
      return refusal;
    }
    Runbook runbook = Runbook.of(requireNonNull(program).runbook());
    if (!runbook.mayBePrepared()) {
      return SubmissionCheck.invalid(
          "Runbook \"" + request.runbook() + "\" does not allow it. That needs `prepare: true`.");
    }
    if (!idIsTaken) {
      context.node.quarantine().abandoning(request.key(), () -> prepare(request, program), _ -> {});
    }
    return new Reply.Prepared(null);
  }

  /**
   * A repeat changes nothing, until so little of the minute is left that it must mean a new one.
   */
  private void prepare(Request.Prepare request, Program program) {
    if (StaleTime.isIn(SubmissionCheck.toolsOf(program), Runbook.of(program.runbook()))) {
      return;
    }
    var name = new Name(request.key(), request.labels());
    Preparation earlier = shelf.get(name);
    if (earlier != null
        && earlier.isFor(Preparation.request(context, request.key(), program, request.input()))
        && !earlier.isClaimed()
        && earlier.ageMillis() < Preparation.LIFE_MILLIS / 2) {
      return;
    }
    drop(name, Fate.UNUSED);
    if (request.mode() != Mode.SERIAL) {
      var own = unlogged(request.key(), request.runbook(), program, request.input(), context.now());
      long dueAt = context.now() + request.dueInMillis();
      var preparation =
          new Preparation(parts, own, program, dueAt, turnout.odds(own), it -> review(name, it));
      shelf.put(name, preparation);
      programHolds.put(name, context.node.programs().hold(request.key().namespace(), program));
      preparation.wake();
    }
  }

  private Submission unlogged(WorkflowKey key, String runbook, Program program, Json in, long at) {
    return Submission.unlogged(key, context.nextName(), runbook, program, in, Mode.PARALLEL, at)
        .withRules(SubmissionCheck.rulesFor(context, key, program))
        .completedFor(Runbook.of(program.runbook()), context.node.publicUrl(), null)
        .ledBy(context.node.clockLeadMillis().getAsLong());
  }

  private void review(Name name, Preparation preparation) {
    if (!preparation.isWanted()) {
      boolean expired = preparation.ageMillis() >= Preparation.LIFE_MILLIS;
      if (expired && !preparation.isClaimed()) {
        turnout.learn(preparation.submission(), false);
      }
      drop(name, expired ? Fate.UNUSED : Fate.DROPPED);
      return;
    }
    shelf.put(name, preparation);
    for (Name surplus = shelf.surplus(); surplus != null; surplus = shelf.surplus()) {
      drop(surplus, Fate.DROPPED);
    }
  }

  /**
   * Ends whatever is prepared under the id of a workflow that is about to start, and returns what
   * that adopts.
   */
  public @Nullable Preparation adopt(Request.Submit submit, Program program, boolean resumed) {
    var name = new Name(submit.key(), Map.of());
    Handover handover = submit.handover();
    Preparation own = shelf.get(name);
    if (own == null && handover == null) {
      return null;
    }
    String request = Preparation.request(context, submit.key(), program, submit.input());
    boolean may = !resumed && submit.mode() != Mode.SERIAL;
    boolean came = may && own != null && own.isFor(request);
    if (own != null) {
      turnout.learn(own.submission(), came);
    }
    if (own != null && came && own.isWanted() && own.isUseful()) {
      remove(name);
      observe(own, Fate.ADOPTED);
      return own;
    }
    drop(name, Fate.UNUSED);
    return may && handover != null && handover.request().equals(request)
        ? received(submit, program, handover)
        : null;
  }

  private @Nullable Preparation received(Request.Submit submit, Program program, Handover from) {
    long age = context.now() - from.preparedAt();
    if (age < 0 || age + context.seat.skewMillis() >= Preparation.LIFE_MILLIS) {
      return null;
    }
    var own = unlogged(submit.key(), submit.runbook(), program, submit.input(), from.preparedAt());
    var preparation = new Preparation(parts, own, program, 0, 1, _ -> {});
    preparation.reads.guarded(() -> preparation.receive(from));
    if (!preparation.isUseful()) {
      preparation.drop();
    }
    return preparation.isOver() ? null : preparation;
  }

  /** Prometheus adds its external labels only when it sends an alert, so more labels still fit. */
  public Reply on(Request.ClaimPreparation claim) {
    Preparation found =
        shelf.namesOf(claim.key()).stream()
            .filter(name -> !name.labels().isEmpty())
            .filter(name -> claim.labels().entrySet().containsAll(name.labels().entrySet()))
            .max(Comparator.comparingInt(name -> name.labels().size()))
            .map(shelf::get)
            .filter(Preparation::isWanted)
            .orElse(null);
    if (found != null && !found.isClaimed()) {
      turnout.learn(found.submission(), true);
      observe(found, found.isUseful() ? Fate.ADOPTED : Fate.UNUSED);
    }
    return new Reply.Prepared(found == null ? null : found.handOver(claim.workflow()));
  }

  private void drop(Name name, Fate fate) {
    Preparation dropped = remove(name);
    if (dropped != null) {
      dropped.drop();
      if (!dropped.isClaimed()) {
        observe(dropped, fate);
      }
    }
  }

  private @Nullable Preparation remove(Name name) {
    Optional.ofNullable(programHolds.remove(name)).ifPresent(Runnable::run);
    return shelf.remove(name);
  }

  private void observe(Preparation preparation, Fate fate) {
    context.emit(
        new Effect.Observe(preparation.submission(), new Effect.Observation.Prepared(fate)));
  }

  public void resign() {
    shelf.all().forEach(Preparation::drop);
  }

  /** Counts each as a call too, so that a leak shows even if it has none. */
  public int calls() {
    return shelf.all().stream().mapToInt(each -> 1 + each.reads.count()).sum();
  }
}
