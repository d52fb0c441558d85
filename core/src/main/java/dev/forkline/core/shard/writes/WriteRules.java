package dev.forkline.core.shard.writes;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteAttempt.Witness;
import dev.forkline.runbook.Json;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What both machines can do. */
interface WriteRules {
  Write.State state(long now);

  void onRestored();

  void allowForAnUnloggedAttempt(BooleanSupplier mayBeOpen);

  void askPerson(Write.Stage.InDoubt question);

  long lastSafeAt();

  @Nullable Long forgottenAt();

  long longestWithinMillis();

  long sendWithinMillis(int lateAttempts, long now);

  boolean hasNeverLeft();

  void onRedefined();

  void refuse(String reason);

  void release(Write.Intent attempt, boolean bytesMayVary, long limitedMillis, long now);

  Write.@Nullable Intent toEqual();

  Write.@Nullable Intent awaitingGoAhead();

  void onDigest(String value);

  void onOutOfRetryTime();

  void onNoWorker(String reason);

  void onBoundWorkerGone();

  void excuseDelay(CallId call, long toolMillis, long now);

  long excuseRefusal(CallId call, long toolMillis, Outcome refusal, long spareMillis, long now);

  void onLate(CallId call);

  void onSuccess(CallId call, Outcome.Succeeded success, @Nullable Long toolMillis, long repliedBy);

  void onOutcome(CallId call, Outcome outcome, Witness saidBy, long now);

  boolean isResend();

  void withhold(CallId call, long now);

  void onSilence(long now);

  void onOverdue(String reason, long now);

  void onFound(Json output, String readTool, long now);

  void onNotFound(String why);

  void review(long now);

  void halt(boolean byPerson, boolean keyed, long now);

  void detach(long now);

  @Nullable Long earliestAppliedBy(boolean older);

  boolean isUndatedDoubt();

  void date(long noneAfter);

  void resolve(Request.Resolve word, long now);
}
