package dev.forkline.faults.record;

/** What a client asked for. */
public enum Ask {
  /** A preparation, which a submission may follow. */
  PREPARE,
  /** A read of a workflow that is only prepared. */
  PEEK,
  SUBMIT,
  /** An accepted submission again, with its fields in another order. */
  REPEAT,
  /** An accepted submission's id, with another input. */
  CONFLICT,
  GET,
  STEP_EVENT,
  END_EVENT,
  TIMELINE,
  CANCEL,
  APPROVE,
  REFUSE,
  RESOLVE,
  /** A resolve that names an attempt which is not in doubt. */
  MISRESOLVE,
  /** Recorded under the new workflow's id. */
  RESUME,
  /** A read after the last fault has healed. */
  AUDIT,
  /** A read from the cluster that was made from a backup. */
  RESTORED
}
