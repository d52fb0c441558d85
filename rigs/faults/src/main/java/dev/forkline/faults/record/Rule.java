package dev.forkline.faults.record;

import java.util.EnumSet;

/** Everything that a fault run checks, under the number of the promise that it belongs to. */
public enum Rule {
  SERIAL_STEPS("1", "Steps, conditions and arguments are those of the serial run"),
  REAL_OUTPUT(
      "1", "An output is the tool's reply, for those arguments, to this workflow unless shared"),
  SHARED_READ_IS_ALLOWED(
      "1", "A shared read is within share_for, follows any resume, and is not serial"),
  REAL_FAILURE("1", "A step fails only on a real refusal, or in a real outage of its pool"),
  RIGHT_END("1", "The status and output follow from the steps"),
  READ_AFTER_BARRIER("1", "A read is sent after earlier writes, waits, approvals and polls"),
  READ_SEES_WRITES("1", "A read sees its workflow's earlier writes"),
  READ_IS_FRESH("1", "A read is no older than fresh_for at its turn"),
  IN_TURN("1", "Live reads, and calls in serial mode, wait for their turn"),
  GUESS_IS_MARKED("1", "A call without Forkline-Speculative has the real arguments"),
  GUESS_IS_ALLOWED("1", "Only plain reads in speculative mode, or prepared ones, are marked"),
  PREPARED_IS_SHOWN("1", "Only a workflow with prepared_at uses calls from before its submission"),
  APPROVAL_IS_REAL("1", "An approval passes only after a person gave it"),
  DECISION_IS_KEPT("1", "An approval or refusal that got 200 is the step's outcome"),
  APPROVAL_TIMES_OUT("1", "An approval times out no sooner, and passes no later, than is due"),
  DEADLINE_IS_KEPT("1", "A deadline fails no workflow early, and no step starts after it"),
  VERSION_IS_KEPT("1", "A workflow runs the version that was current at its submission"),
  NEVER_GUESSED("1", "A value marked never_guess reaches a tool only once it is real"),
  NAMESPACES_ARE_APART("1", "No guess or shared reply crosses a namespace"),
  RESUME_KEEPS_STEPS("1", "A resumed workflow keeps the earlier steps, and repeats none"),
  WRITE_IS_REAL("2", "A write has the serial run's arguments, and is sent in its turn"),
  WRITE_AFTER_COMMIT("2", "Once a write has arrived, every earlier step is shown"),
  PREPARATION_ONLY_READS("2", "A preparation sends only its first plain reads, and marks them"),
  AT_MOST_ONCE("2", "A write takes effect at most once"),
  SAME_ATTEMPTS("2", "A write's attempts have one key and one body, and the key is its own"),
  NO_BLIND_RESEND("2", "A plain write of unknown outcome is resent only once resolved"),
  EFFECT_IS_SHOWN("2", "A write that took effect is committed, and has not failed"),
  COMMAND_IS_WHOLE("2", "A command runs to its end, and what it has started stays"),
  SHARED_KEY_HOLDS("2", "A shared key has one effect in its window"),
  SHARED_KEY_EXPIRES("2", "A shared key does not outlast its window"),
  SHARED_KEY_LASTS("2", "A key with a long window still holds after all the faults"),
  CANCEL_STOPS_WRITES("2", "No write is released after a cancel is answered"),
  WRITES_ARE_UNDONE(
      "2", "A failure, or a cancel with undo, undoes just the applied writes, last first"),
  LOCK_IS_KEPT("2", "A lock has one holder, passes in order, and skips for no ended one"),
  HOLD_STOPS_WRITES("2", "No write is released while its tool is held"),
  NOTICE_IS_REAL("2", "A notice names a real failure, and has one key"),
  DOUBT_NOTICE_IS_REAL("2", "A doubt's notice names a write whose turn had come, once a doubt"),
  RESTORE_HOLDS_WRITES("2", "A restored cluster sends no write until a person has decided"),
  RESTORE_RENEWS_KEYS("2", "A restored cluster sends no old key with other bytes"),
  RESOLVE_IS_FENCED("2", "A resolve of another attempt gets 409"),
  DOUBT_HAS_CAUSE("2", "A doubt comes from a tool or a lost worker"),
  COORDINATOR_LOSS_NO_DOUBT(
      "2", "Losing a coordinator, or draining a node, puts no write in doubt"),
  SUBMISSION_SURVIVES("3", "An accepted workflow is never unknown"),
  STEPS_SURVIVE("3", "After the faults, every step ever shown is there"),
  SUBMIT_ONCE("3", "One 201 for an id, 200 for a repeat, 409 for a conflict"),
  ID_STAYS_TAKEN("3", "After all the faults, an old id starts no second workflow"),
  RESTORE_KEEPS_ALL("3", "A cluster made from a backup gives the same answers"),
  RESTORE_KEEPS_SHOWN("3", "A backup under load has all that was shown before it"),
  PREFIX_GROWS("4", "An answer has no fewer steps than any before it, on any node"),
  ENTRIES_NEVER_CHANGE("4", "A step's entry, and an ended state, never change"),
  EVENTS_IN_ORDER("4", "A stream has each step once, in order, and resumes"),
  PREPARATION_IS_HIDDEN("4", "A workflow that is only prepared is not found"),
  NO_GUESS_IN_ANSWERS("4", "No guessed value is in an answer, event or timeline"),
  NO_GUESS_IN_LOGS("4", "No guessed value is in a log or a metric"),
  ALL_FINISH("5", "Every workflow ends once the faults stop"),
  NOTHING_LEFT("5", "Live workflows, open calls and watchers return to zero"),
  CONCURRENCY_LIMIT("5", "A tool never has more than max_concurrency calls open"),
  JOB_IS_FOLLOWED("5", "A job is polled to its end or cancelled, unless its worker is lost"),
  RATE_LIMIT("5", "A tool's calls never get far ahead of max_rate"),
  NOTICE_IS_SENT("-", "A failed workflow sends its notice"),
  DOUBT_NOTICE_IS_SENT("-", "A write in doubt sends its notice"),
  RETRY_AFTER("-", "A write's retry, or a serial read's, waits for Retry-After"),
  WAIT_IS_KEPT("-", "A waiting read does not return early with no news"),
  KNOWN_ANSWERS("-", "Only documented statuses, and Retry-After with 429 and 503"),
  ALL_ARE_READ("-", "After the faults, every workflow can be read"),
  NODES_STAY_UP("-", "No node exits unless it is told to"),
  SIGNAL_COUNTS_ONCE("-", "Of two signals one is taken, and is its step's output"),
  ARRIVED_WRITE_SETTLES("-", "A write with a check completes if it has arrived, and arrives once"),
  END_IS_TOLD_ONCE("-", "on_end is sent once, with the status"),
  BLOCKS_RUN_AS_WRITTEN("-", "Only the rounds that run have entries and writes, each once"),
  NO_BUG_IN_LOGS("-", "No node logs that it met a bug"),
  NO_STALL("-", "While a majority is well, no shard stands still for over 5 s"),
  REGIONS_ARE_SPREAD("-", "With all regions up, none has a majority, and the cluster says so"),
  REGION_LOSS_IS_TOLD("-", "With a region lost, the cluster says that it can spare no other"),
  WITNESS_HANDS_OVER("-", "With a region lost, every group is led in a big one that is left"),
  REGION_IS_REBUILT("-", "A lost region's replicas are rebuilt, and then a machine may reboot"),
  NODES_RECOVER("-", "After each fault, the cluster becomes ready by itself");

  private final String promise;
  private final String text;

  Rule(String promise, String text) {
    this.promise = promise;
    this.text = text;
  }

  public String promise() {
    return promise;
  }

  public String text() {
    return text;
  }

  public boolean needsRegions() {
    return EnumSet.range(REGIONS_ARE_SPREAD, REGION_IS_REBUILT).contains(this);
  }

  /** Whether it can be checked only by a run that starts the cluster and knows each fault. */
  public boolean needsOwnCluster() {
    return EnumSet.of(
            DOUBT_HAS_CAUSE,
            COORDINATOR_LOSS_NO_DOUBT,
            RESTORE_KEEPS_ALL,
            RESTORE_KEEPS_SHOWN,
            RESTORE_HOLDS_WRITES,
            RESTORE_RENEWS_KEYS,
            RETRY_AFTER,
            NODES_STAY_UP,
            NO_BUG_IN_LOGS,
            NO_STALL,
            NODES_RECOVER)
        .contains(this);
  }
}
