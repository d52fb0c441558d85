package dev.forkline.sim.oracle;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WorkerId;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out, once a step's real arguments are known, which races its calls ran. */
record Sightings(World world, History history) {
  private static final int MANY_FORKS = 30;
  private static final int MANY_WORKERS = 12;

  void atCommit(Course course, StepRecord record, long term, long turnAt) {
    int step = course.steps.size();
    List<Exchange> reads = course.dossier.reads.stream().filter(r -> r.step == step).toList();
    Exchange winner =
        reads.stream()
            .filter(read -> read.body != null && read.body.equals(record.output()))
            .findFirst()
            .orElse(null);
    for (Exchange read : reads) {
      read.doomed = read.call.speculative() && !course.isAsked(step, read.call.args());
      if (read.doomed) {
        sightDoomed(course, record, read, winner);
      } else if (winner != null && !read.equals(winner) && read.body != null) {
        sightUnused(course, read, winner, turnAt);
      }
    }
    if (winner != null) {
      sightWinner(course, winner, term);
    }
  }

  private void sightDoomed(
      Course course, StepRecord record, Exchange read, @Nullable Exchange won) {
    world.reachedIf(
        record.result() == StepRecord.Result.SKIPPED && read.body != null, Race.BRANCH_NOT_TAKEN);
    world.reachedIf(won != null && haveOneValue(read, won), Race.RIGHT_ANSWER_TO_WRONG_QUESTION);
    world.reachedIf(read.hung, Race.HANGS_ON_GUESS);
    world.reachedIf(read.outcome instanceof Outcome.Rejected, Race.FAILS_ON_GUESS);
    world.reachedIf(hasTwinElsewhere(course), Race.WRONG_PATH_BESIDE_TENANT);
  }

  private boolean hasTwinElsewhere(Course course) {
    return history.dossiers.values().stream()
        .map(dossier -> dossier.course)
        .anyMatch(
            other ->
                other != null
                    && other.script.name().equals(course.script.name())
                    && !other
                        .submission
                        .key()
                        .namespace()
                        .equals(course.submission.key().namespace()));
  }

  private void sightUnused(Course course, Exchange read, Exchange winner, long turnAt) {
    world.reachedIf(
        read.sentAt < ReadRules.barrierEnd(course, read.tool.name()), Race.READ_OUTLIVES_WRITE);
    world.reachedIf(!ReadRules.isFresh(read, turnAt), Race.RESULT_TOO_OLD);
    world.reachedIf(!haveOneValue(read, winner), Race.RETRY_ANSWERED_DIFFERENTLY);
  }

  private void sightWinner(Course course, Exchange winner, long term) {
    world.reachedIf(history.diedAt.containsKey(winner.worker), Race.WORKER_DIES_MID_COMMIT);
    boolean besideRefuted =
        winner.call.speculative()
            && course.dossier.reads.stream().anyMatch(r -> r.doomed && r.sentAt >= winner.sentAt);
    world.reachedIf(besideRefuted, Race.WANTED_AFTER_REFUTATION);
    world.reachedIf(besideRefuted && winner.call.id().term() < term, Race.WANTED_AFTER_FAILOVER);
  }

  private static boolean haveOneValue(Exchange one, Exchange other) {
    return one.body != null
        && other.body != null
        && one.body.tree().path("value").equals(other.body.tree().path("value"));
  }

  void atEnd(Course course, Status status) {
    for (Exchange read : course.dossier.reads) {
      if (read.isOpen(world.now())) {
        world.reachedIf(status == Status.COMPLETED, Race.COMPLETED_WITH_CALLS_OPEN);
        world.reachedIf(
            status != Status.COMPLETED && read.call.speculative(), Race.STOPPED_WITH_GUESSES_OPEN);
      }
    }
    List<WorkerId> doomed =
        course.dossier.reads.stream().filter(read -> read.doomed).map(read -> read.worker).toList();
    world.reachedIf(
        doomed.size() >= MANY_FORKS
            && new HashSet<>(doomed).size() >= MANY_WORKERS
            && doomed.stream().anyMatch(history.diedAt::containsKey),
        Race.THIRTY_FORKS_DOOMED);
  }
}
