package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.state.Glimpse;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;

/** What must hold of scouts and hints, and of the real reads that follow them. */
record GlimpseRules(World world, History history) {
  void checkSent(Exchange read) {
    if (read.glimpse == null) {
      return;
    }
    require(read.call.speculative(), "a scout or a hint says that it is a guess", read);
    require(
        read.tool.effect() == ToolEffect.READ && read.tool.freshForMillis() > 0,
        "a scout or a hint goes only to a tool that may be called early",
        read);
    require(
        read.call.isEarly() && !read.tool.mayBeCached(),
        "no scout or hint leaves a reply that a cache may keep",
        read);
    Course course = history.dossier(read.call.workflow()).course;
    // A restore takes back commits that the sender had seen.
    if (course != null && !world.mix().has(Fault.RESTORE)) {
      require(
          course.script.steps().stream()
              .limit(read.step)
              .skip(course.steps.size())
              .noneMatch(it -> it.unless() == null && it.action() instanceof ScriptStep.Approval),
          "no scout or hint passes an approval",
          read);
    }
  }

  void checkCommitted(Course course, Exchange source) {
    require(source.glimpse == null, "no scout's or hint's reply is committed or shared", source);
    for (Exchange other : course.dossier.reads) {
      boolean scouted =
          other.glimpse == Glimpse.SCOUT
              && other.sentAt < ReadRules.barrierEnd(course, source.tool.name())
              && other.isRequestOf(source.tool)
              && other.call.args().equals(source.call.args());
      require(
          !scouted || !source.tool.mayBeCached(),
          "no cache can answer a read that was scouted",
          source);
      world.reachedIf(scouted, Race.SCOUTED);
      world.reachedIf(
          scouted && other.call.id().term() != source.call.id().term(),
          Race.SCOUTED_BY_ANOTHER_LEADER);
      world.reachedIf(other.glimpse == Glimpse.HINT && other.step == source.step, Race.HINTED);
    }
  }
}
