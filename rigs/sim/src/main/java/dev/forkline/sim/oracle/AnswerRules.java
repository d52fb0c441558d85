package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.protocol.Particulars;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.Violation;
import dev.forkline.sim.world.World;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Rules 6 and 7, for what a client is told. */
record AnswerRules(World world, History history) {
  /** Notes a request, and returns the check for its answer. */
  Consumer<Reply> asked(Request request) {
    Dossier dossier = history.dossier(request.key());
    if (!(request instanceof Request.Get)) {
      dossier.requests.add(request);
    }
    if (request instanceof Request.Submit || request instanceof Request.Inherit) {
      dossier.askedAt = Math.min(dossier.askedAt, world.now());
    }
    // Any other client may have been shown all that is committed, so that is the floor.
    int states = dossier.course == null ? 0 : dossier.course.states.size();
    world.reachedIf(states > 0 && request instanceof Request.Submit, Race.SUBMISSION_REPEATED);
    return reply -> {
      switch (reply) {
        case Reply.Found found -> checkFound(request, found, states);
        case Reply.Refused(Reply.Cause cause, _) -> checkRefusal(request, cause, states);
        case Reply.Signalled _ ->
            new SignalRules(world, history).checkTaken((Request.Signal) request);
        case Reply.Expired _ -> throw new Violation("rule 7: history is kept", request.key());
        case Reply.Elsewhere _,
            Reply.Heard _,
            Reply.Prepared _,
            Reply.Looked _,
            Reply.Usable _,
            Reply.Lineup _ -> {}
      }
    };
  }

  private void checkFound(Request request, Reply.Found found, int statesWhenAsked) {
    Course course = history.course(request.key());
    int state =
        course.states.stream()
            .map(it -> it.withSignals(null))
            .toList()
            .lastIndexOf(found.progress());
    require(state >= 0, "rule 6: an answer holds only what is committed", course);
    require(state + 1 >= statesWhenAsked, "rule 6: an answer never goes back", course);
    int to = found.progress().committed();
    int from = request instanceof Request.Get get ? Math.min(get.fromStep(), to) : 0;
    require(
        found.submission().equals(course.submission)
            && found.steps().equals(course.steps.subList(from, to)),
        "rule 6: an answer's steps are the committed ones",
        course);
    if (found.created()) {
      require(!course.dossier.created, "a workflow is created once", course);
      course.dossier.created = true;
    }
    if (request instanceof Request.Submit submit) {
      require(isSame(submit, course), "a taken id refuses a different request", course);
    }
    new LockRules(world, history).answered(request, course, found.progress());
    if (request instanceof Request.Cancel cancel) {
      course.dossier.cancelledPlainly |=
          (cancel.undo() == null && !found.progress().status().isEnded())
              || found.progress().wasCancelledPlainly();
      cancelAnswered(course, found.progress().status());
    }
  }

  private void cancelAnswered(Course course, Status shown) {
    course.dossier.cancelled |= !shown.isEnded() || shown == Status.CANCELLED;
    world.reachedIf(
        course.dossier.writes.stream().anyMatch(deed -> deed.sent.size() < deed.intents.size()),
        Race.CANCEL_AGAINST_RELEASE);
  }

  private void checkRefusal(Request request, Reply.Cause cause, int statesWhenAsked) {
    WorkflowKey key = request.key();
    if (cause == Reply.Cause.INVALID) {
      noteRefusedOutput(request);
    }
    require(
        cause != Reply.Cause.NOT_FOUND || statesWhenAsked == 0,
        "rule 7: an accepted workflow is found",
        key);
    if (cause == Reply.Cause.CONFLICT && request instanceof Request.Submit submit) {
      require(!isSame(submit, history.course(key)), "a repeated submission is no conflict", key);
    }
  }

  private void noteRefusedOutput(Request request) {
    Request spoken = request instanceof Request.ResolveShared(_, var word) ? word : request;
    require(
        spoken instanceof Request.Resolve word && word.output() != null && !word.force(),
        "a valid request is not called invalid",
        request.key());
    RefusedOutput.of(
        Stream.of(request.key(), spoken.key())
            .map(history::dossier)
            .filter(reader -> reader.course != null && !reader.course.isEnded())
            .collect(Collectors.toSet()));
  }

  private static boolean isSame(Request.Submit submit, Course course) {
    Particulars given = submit.particulars();
    return submit.input().equals(course.submission.input())
        && Objects.equals(given == null ? null : given.labels(), course.submission.labels());
  }
}
