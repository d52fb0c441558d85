package dev.forkline.core.job;

/** The requests that a job is made of. */
public enum JobRequest {
  SUBMIT,
  POLL,
  FETCH,
  CANCEL
}
