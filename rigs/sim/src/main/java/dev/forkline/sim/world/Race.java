package dev.forkline.sim.world;

/** Orders of events that have broken systems like this one. A campaign must reach them all. */
public enum Race {
  COMPLETED_WITH_CALLS_OPEN("a workflow completes while one of its calls is open"),
  STOPPED_WITH_GUESSES_OPEN("a workflow fails or is cancelled while a guessed call is open"),
  BRANCH_NOT_TAKEN("a step that ran on a guess is then skipped"),
  READ_OUTLIVES_WRITE("a read with the right arguments was sent before a write that affects it"),
  RESULT_TOO_OLD("an early result is too old when its turn comes"),
  SHARD_MOVES_DURING_WRITE("a shard gets a new leader while a write is released"),
  LASTING_OVERLOAD("a tool answers 429 for five seconds or more"),
  RIGHT_ANSWER_TO_WRONG_QUESTION("a call on a refuted guess gets the value that the real one gets"),
  CANCEL_OVERTAKES_START("a call's cancel reaches its worker before the call"),
  RESULT_CROSSES_CANCEL("a result crosses its cancel"),
  RESULT_TWICE("a result arrives twice"),
  RESULT_OF_EARLIER_TERM("a result arrives from an earlier term"),
  WANTED_AFTER_REFUTATION("a call made beside a refuted guess is wanted after all"),
  WANTED_AFTER_FAILOVER("the same, under a new leader"),
  SHED_THEN_CONFIRMED("a guessed call is shed, and then confirmed"),
  HANGS_ON_GUESS("a tool hangs on an argument that only a guess gave"),
  FAILS_ON_GUESS("a tool fails on an argument that only a guess gave"),
  RETRY_ANSWERED_DIFFERENTLY("a tool answers the same call differently the second time"),
  INTENT_LOST_WITH_INPUTS("a write is decided, but the batch with its inputs is lost"),
  DEPOSED_LEADER_RELEASES("a deposed leader dispatches a write"),
  WRONG_PATH_BESIDE_TENANT("a wrong-path read is made while two namespaces share a runbook"),
  THIRTY_FORKS_DOOMED("a wrong guess dooms 30 calls on 12 workers, and one of those dies"),
  WORKER_DIES_MID_COMMIT("a worker dies between its result and that step's commit"),
  WAKES_WITH_RESOLVED_WRITE("a worker sends a write that a person has already resolved"),
  WAKES_PAST_WINDOW("a worker, paused after its last check, sends past the tool's window"),
  CANCEL_AGAINST_RELEASE("a cancel is answered while a released write has not left"),
  SUBMISSION_REPEATED("a submission is repeated after it was accepted"),
  DEPOSED_LEADER_ASKED("a client asks a deposed leader"),
  PREDECESSOR_COMMITS_LATE("a deposed leader's batch commits after all"),
  STEP_WAITS_FOR_ROOM("a step in its turn waits for room"),
  READ_WAITS_AT_WORKER("a read or its result waits for room at its worker"),
  STEP_IS_PACED("a step's calls wait for the pace of bulk work"),
  JOB_CANCELLED("a job that nobody wants is cancelled while it runs"),
  SEVERAL_DOUBTS("several writes of a group are in doubt at once"),
  KEY_SHARED("a workflow commits another's write"),
  READ_SHARED("a workflow commits the reply to another's read"),
  GUESS_SHARED("a workflow commits the reply to another's guessed read"),
  SHARED_AFTER_BARRIER("a read that follows a write, wait or approval uses another's call"),
  NEIGHBOUR_OUTLIVES_WRITE(
      "a neighbour's call of a shared read is open from before a write until after it"),
  NEIGHBOUR_OUTLIVES_SHARED_WRITE("the same, where another workflow sent the write"),
  SHARER_OUTLIVES_OWNER("a workflow commits the reply to a call whose own workflow had ended"),
  DECIDED_AFTER_RESTORE("a write from before a restore is released on a person's word"),
  PREPARED_CALL_STILL_OPEN("a submission adopts a prepared call that is still open"),
  PREPARED_BY_ANOTHER_SHARD("a firing alert commits what was read under another id"),
  MOVE_THROWS("a leader throws in the middle of a workflow's move"),
  SENT_AGAIN_FOR_A_COPY("a read is sent again that was rejected for another workflow's copy"),
  RETRY_JUDGED("a retry is judged against its retry_for"),
  LATE_WHILE_PARKED("a workflow that is set aside fails at its deadline"),
  CANCELLED_WHILE_PARKED("a workflow that is set aside is cancelled"),
  BEGUN_STEP_REREAD("a new leader evaluates a write step that has begun differently"),
  RESEND_IS_COMPARED("another worker resends a write by its logged digest"),
  GO_AHEAD_NEVER_COMES("a write with a secret waits in vain for its go-ahead"),
  WORKER_LIES("a pool's worker reports a call that is not its pool's"),
  LATE_READ_GOES_AHEAD("a limited read that came late to a pool's worker gets a new deadline"),
  POOL_STAYS_EMPTY("a step fails because its pool has no worker"),
  GROWS_DURING_WRITE("a released write passes to a new shard"),
  GROWS_WITH_KEY_OPEN("a key that is granted passes to a new shard"),
  GROWS_TWICE("a shard that was split from another is split itself"),
  SEAL_IS_LIFTED("a sealed shard goes on, since its attempt to grow was abandoned"),
  SEALED_SHARD_MOVES("a sealed shard gets a new leader"),
  HEIR_HEARS_OF_READ("a new shard gets the result of a read that its parent made"),
  PARENT_IS_ASKED("a shard is asked about an id that has passed to another"),
  GUESSING_DROPPED("guessing is switched off while guessed calls are open");

  private final String story;

  Race(String story) {
    this.story = story;
  }

  public String story() {
    return story;
  }
}
