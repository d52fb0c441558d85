package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.sim.script.Script;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.script.Toolbox;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.List;
import java.util.stream.Stream;

/** What a preparation may send, and which workflow may commit that. */
record PreparationRules(World world, History history) {
  private static final long MINUTE = 60_000;

  /** A read whose workflow nobody has submitted. */
  void checkSent(Exchange read, List<Script> scripts) {
    Dossier dossier = history.dossier(read.call.workflow());
    if (dossier.wasAsked(it -> it instanceof Request.Submit || it instanceof Request.Inherit)) {
      return;
    }
    require(
        read.call.speculative() && read.tool.effect() == ToolEffect.READ,
        "a preparation sends only plain reads, and marks them",
        read);
    require(
        preparations(read.call.workflow())
            .filter(it -> it.mode() != Mode.SERIAL)
            .flatMap(it -> scripts.stream().filter(script -> script.name().equals(it.runbook())))
            .anyMatch(script -> isBeforeBarriers(script, read.step)),
        "a preparation stops at the first write, wait, approval or poll",
        read);
  }

  /** Rule 3 judges the writes that {@code prepare: all} passes. */
  private static boolean isBeforeBarriers(Script script, int step) {
    return step < script.steps().size()
        && script.steps().subList(0, step + 1).stream()
            .allMatch(
                each ->
                    each.action() instanceof ScriptStep.End
                        || (each.action() instanceof ScriptStep.Use use
                            && (script.preparesAll() || Toolbox.READS.contains(use.tool()))
                            && use.pollMillis() == 0));
  }

  void checkStart(Course course) {
    Submission submission = course.submission;
    Long preparedAt = submission.preparedAt();
    if (preparedAt == null) {
      return;
    }
    require(
        submission.mode() != Mode.SERIAL && course.parent == null,
        "neither a serial nor a resumed workflow adopts a preparation",
        course);
    require(
        preparedAt <= submission.startedAt() && submission.startedAt() - preparedAt <= MINUTE,
        "a preparation is adopted within a minute",
        course);
    require(
        names(course).stream()
            .flatMap(this::preparations)
            .anyMatch(
                it ->
                    it.runbook().equals(submission.runbook())
                        && it.input().equals(submission.input())),
        "a workflow adopts only a preparation of its own runbook and input",
        course);
  }

  /** Whether a call that carried this id was made for the workflow. */
  boolean isFor(Course course, WorkflowKey carried) {
    return carried.equals(course.submission.key())
        || (course.submission.preparedAt() != null && names(course).contains(carried));
  }

  /** A call whose reply the workflow commits. */
  void checkCommitted(Course course, Exchange source) {
    boolean handedOver = !source.call.workflow().equals(course.submission.key());
    if (!handedOver && source.sentAt >= course.startedAt) {
      return;
    }
    require(
        course.submission.preparedAt() != null,
        "only a workflow that shows prepared_at commits a call from before its submission",
        source);
    require(
        source.sentAt >= course.startedAt - MINUTE && isBeforeBarriers(course.script, source.step),
        "only the first reads are prepared, and at most a minute before",
        source);
    require(
        history
            .adopters
            .computeIfAbsent(source, _ -> course.submission.key())
            .equals(course.submission.key()),
        "a prepared call serves one workflow",
        source);
    world.reachedIf(handedOver, Race.PREPARED_BY_ANOTHER_SHARD);
    world.reachedIf(source.answeredAt > course.startedAt, Race.PREPARED_CALL_STILL_OPEN);
  }

  /** The workflow's own id, and those of the pending alerts that were claimed for it. */
  private List<WorkflowKey> names(Course course) {
    WorkflowKey own = course.submission.key();
    Stream<WorkflowKey> claimed =
        history.dossiers.values().stream()
            .flatMap(dossier -> dossier.requests.stream())
            .filter(it -> it instanceof Request.ClaimPreparation c && c.workflow().equals(own.id()))
            .map(Request::key)
            .filter(key -> key.namespace().equals(own.namespace()));
    return Stream.concat(Stream.of(own), claimed).toList();
  }

  private Stream<Request.Prepare> preparations(WorkflowKey key) {
    return history.dossier(key).requests.stream()
        .filter(Request.Prepare.class::isInstance)
        .map(Request.Prepare.class::cast);
  }
}
