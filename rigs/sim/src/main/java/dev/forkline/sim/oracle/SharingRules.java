package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.state.Mode;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;

/** What must hold of a reply that was given to another step. Rule 3 holds of it as of any. */
record SharingRules(World world, History history) {
  void check(Course course, StepRecord record, Exchange source) {
    Course owner = history.dossier(source.call.workflow()).course;
    require(record.timing().isShared(), "rule 1: another's reply is shown as shared", source);
    require(source.tool.isShared(), "only a tool with share_for is shared", source);
    require(
        source.call.workflow().namespace().equals(course.submission.key().namespace()),
        "no value crosses a namespace",
        source);
    require(
        course.submission.mode() != Mode.SERIAL && (owner == null || !isSerialCall(owner, source)),
        "a serial workflow shares nothing",
        source);
    require(
        source.endedAt >= course.wantedFrom(world.maxSkewMillis()) - source.tool.shareForMillis(),
        "a shared reply was answered at most share_for before it was wanted",
        source);
    require(
        !source.tool.sharesOnlyFresh() || source.sentAt >= course.startedAt,
        "a fresh shared call was sent after the submission",
        source);
    require(
        course.parent == null || source.sentAt >= course.startedAt,
        "a resumed workflow shares only calls from after its resume",
        source);
    world.reachedIf(true, Race.READ_SHARED);
    world.reachedIf(source.call.speculative(), Race.GUESS_SHARED);
    world.reachedIf(
        ReadRules.barrierEnd(course, source.tool.name()) > 0, Race.SHARED_AFTER_BARRIER);
    world.reachedIf(owner != null && owner.endedAt < source.answeredAt, Race.SHARER_OUTLIVES_OWNER);
  }

  /** An earlier submission of that id may have been lost with its leader. */
  private static boolean isSerialCall(Course owner, Exchange source) {
    return owner.submission.mode() == Mode.SERIAL
        && source.sentAt >= owner.startedAt
        && !source.call.speculative();
  }

  /** Notes whether a call that rule 3 forbids was there for the taking. */
  void noteTemptation(Course course, String tool, Json args) {
    long barrierEnd = ReadRules.barrierEnd(course, tool);
    boolean tempted =
        history.exchanges.stream()
            .filter(each -> each.tool.isShared() && each.tool.name().equals(tool))
            .filter(each -> each.call.args().equals(args))
            .filter(each -> !each.call.workflow().equals(course.submission.key()))
            .anyMatch(each -> each.sentAt < barrierEnd && each.isOpen(barrierEnd));
    StepRecord last = course.steps.isEmpty() ? null : course.steps.getLast();
    world.reachedIf(tempted, Race.NEIGHBOUR_OUTLIVES_WRITE);
    world.reachedIf(
        tempted && last != null && last.sharedFrom() != null, Race.NEIGHBOUR_OUTLIVES_SHARED_WRITE);
  }
}
