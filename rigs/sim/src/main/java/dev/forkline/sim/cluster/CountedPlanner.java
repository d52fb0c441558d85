package dev.forkline.sim.cluster;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.caching.CacheEvidence;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.speculation.Outlook;
import dev.forkline.core.speculation.Planner;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.model.Step;
import java.util.ArrayList;
import java.util.List;

/** Checks that leaders close each lookahead once, and use none afterwards. */
final class CountedPlanner implements Planner {
  private final Planner planner;
  private final CacheEvidence caches;
  private final Runnable onLesson;
  private final List<Outlook> outlooks = new ArrayList<>();

  CountedPlanner(Planner planner, CacheEvidence caches, Runnable onLesson) {
    this.caches = caches;
    this.planner = planner;
    this.onLesson = onLesson;
  }

  int open() {
    return outlooks.size();
  }

  /** Whether a leader here plans for this read's workflow, and has yet to come to its step. */
  boolean isAheadOfItsTurn(Version read) {
    List<Outlook> own =
        outlooks.stream()
            .filter(it -> it.submission().key().equals(read.workflow()))
            .filter(it -> it.submission().nonce().equals(read.nonce()))
            .toList();
    return !own.isEmpty() && own.getLast().turn() < read.step();
  }

  @Override
  public CacheEvidence cacheEvidence() {
    return caches;
  }

  @Override
  public void onFailed(Submission workflow, Throwable bug) {
    throw new IllegalStateException("the planner of " + workflow.key() + " has thrown", bug);
  }

  @Override
  public Lookahead open(Outlook outlook) {
    Lookahead lookahead = planner.open(outlook);
    outlooks.add(outlook);
    return new Lookahead() {
      private boolean closed;

      @Override
      public Plan plan(long now) {
        requireOpen();
        return lookahead.plan(now);
      }

      @Override
      public void confirmed(Step step, StepRecord record, List<Outlook.Call> calls, long now) {
        requireOpen();
        lookahead.confirmed(step, record, calls, now);
        onLesson.run();
      }

      @Override
      public void sleepsUntil(long time) {
        lookahead.sleepsUntil(time);
      }

      @Override
      public void close(long now) {
        requireOpen();
        closed = true;
        outlooks.remove(outlook);
        lookahead.close(now);
      }

      private void requireOpen() {
        require(!closed, "a closed lookahead is not used", outlook.submission().key());
      }
    };
  }
}
