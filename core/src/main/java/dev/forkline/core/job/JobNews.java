package dev.forkline.core.job;

import dev.forkline.core.protocol.Outcome;

/** What came of one request about a job. */
public sealed interface JobNews {
  /** The job has an id, and is not known to have ended. */
  record Running() implements JobNews {}

  /** The job has succeeded, and its result is still to be fetched. */
  record Ready() implements JobNews {}

  /** The job is over: this is its result or its failure. After a cancel, it means nothing. */
  record Over(Outcome outcome) implements JobNews {}

  /** The request failed, which says nothing of the job. */
  record Trouble(Outcome outcome) implements JobNews {}
}
