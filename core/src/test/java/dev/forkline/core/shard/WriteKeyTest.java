package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Write;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a write's {@code Idempotency-Key} changes. */
class WriteKeyTest {
  private static final Outcome ERROR = new Outcome.Unknown("HTTP 500", 0);
  private static final Outcome CONFLICT = new Outcome.Rejected("HTTP 409", true);

  private final Story story =
      new Story("steps: [{id: w, tool: ticket, idempotency_key: k, idempotency_window: 1h}]");

  @Test
  void everyAttemptAfterTheWordHasOneNewKeyUnderAnyLeader() {
    putInDoubt();
    String old = keys().getLast();
    int before = keys().size();

    resolve("a", false, true);
    story.endWrite(ERROR);
    story.failOver();
    story.pass(2000);
    story.endWrite(Story.success("{}"));

    List<String> later = keys().subList(before, keys().size());
    assertThat(later).hasSize(2).containsOnly(later.getFirst()).doesNotContain(old);
    assertThat(Objects.requireNonNull(story.get("a").steps().getFirst().resolved()).newKey())
        .isTrue();
  }

  @Test
  void aWordWithoutItKeepsTheLatestKeyAndAnotherWithItGivesAThird() {
    putInDoubt();
    resolve("a", false, true);
    failUntilInDoubt();
    resolve("a", false, false);
    failUntilInDoubt();
    assertThat(keys().stream().distinct()).hasSize(2);

    resolve("a", false, true);

    assertThat(keys().stream().distinct()).hasSize(3);
  }

  @Test
  void aSharerCanAskForItAndTheSharedKeyStaysHeld() {
    putInDoubt();
    story.submit("b");

    resolve("b", false, true);
    story.submit("c");
    story.endWrite(Story.success("{}"));

    assertThat(keys()).hasSize(2).doesNotHaveDuplicates();
    assertThat(story.get("b").steps().getFirst().sharedFrom()).isEqualTo("a");
    assertThat(story.get("c").steps().getFirst().sharedFrom()).isEqualTo("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsRefusedWhileASenderMayStillSend(boolean force) {
    story.submit("a");
    story.stage.connected = false;
    story.on(new Event.WorkerLost(Story.WORKER));
    story.pass(120_000);
    assertThat(story.doubt("a").senderStopped()).isFalse();

    assertThat(resolve("a", force, true)).asString().contains("CONFLICT", "no new key");
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
  }

  @Test
  void aConflictUnderANewKeyIsNotAboutAnEarlierAttempt() {
    putInDoubt();
    resolve("a", false, true);

    story.endWrite(CONFLICT);

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void aToolThatChangesAndChangesBackInOneBatchLeavesOneKeyForAllAttempts() {
    story.stage.connected = false;
    story.submit("a");
    story.replicating = false;
    for (String path : List.of("other", "ticket")) {
      story.stage.redefine("ticket", "url", "http://127.0.0.1/" + path);
      story.pass(2000);
    }
    story.replicating = true;
    story.pass(2000);
    List<Write.Order> logged =
        story.batches.stream()
            .flatMap(batch -> batch.facts().stream())
            .filter(Fact.WriteChanged.class::isInstance)
            .map(fact -> ((Fact.WriteChanged) fact).write().order())
            .toList();
    assertThat(logged.stream().map(Write.Order::tool).distinct()).hasSize(1);
    assertThat(logged.stream().map(Write.Order::idempotencyKey).distinct()).hasSize(2);

    story.connect();
    story.pass(2000);
    story.endWrite(ERROR);
    story.failOver();
    story.pass(2000);

    assertThat(keys()).hasSize(2).containsOnly(logged.getLast().idempotencyKey());
  }

  private void putInDoubt() {
    story.submit("a");
    failUntilInDoubt();
  }

  private void failUntilInDoubt() {
    story.endWrite(new Outcome.Unknown("HTTP 500", 120_000));
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
  }

  private Reply resolve(String id, boolean force, boolean newKey) {
    return story.ask(word(id, force, newKey));
  }

  private Request.Resolve word(String id, boolean force, boolean newKey) {
    int attempt = story.doubt(id).attempt();
    return new Request.Resolve(
        Story.key(id), "w", attempt, null, force, "test", null, null, newKey ? true : null);
  }

  private List<String> keys() {
    return story.writes.stream()
        .map(write -> Objects.requireNonNull(write.call().idempotencyKey()))
        .toList();
  }
}
