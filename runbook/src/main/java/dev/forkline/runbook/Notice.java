package dev.forkline.runbook;

/** A write that tells someone that a workflow has failed or is in doubt. */
public interface Notice {
  String tool();

  /** Its arguments, given the step at fault. Steps that were not reached read as null. */
  Evaluated args(Scope scope, String step, String reason);
}
