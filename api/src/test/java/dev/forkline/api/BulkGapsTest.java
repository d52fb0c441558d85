package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A bulk resolve of a shared write, in the rarer states of those who share it. */
class BulkGapsTest {
  private static final Rig RIG = Rig.shared();
  private static final String SHARED =
      "id: wake, tool: flaky, idempotency_key: cart, idempotency_window: 1h";

  private final Client team = RIG.namespace();

  @Test
  void aSenderThatHasEndedNeedsWhatItsSharersRead() {
    assertThat(errorsOnceCarriedOn("")).singleElement().asString().contains("/incident");
  }

  @Test
  void soDoesOneThatIsStillLive() {
    assertThat(errorsOnceCarriedOn(", {id: nap, wait: 1h}")).hasSize(1);
  }

  @Test
  void aSharerWhoseLeaderHasNoPlaceForAWaitIsNotShownAsRefused() {
    team.put("/runbooks/wakes", "steps: [{%s}]".formatted(SHARED)).expect(201);
    team.run("sender", "wakes");
    team.run("sharer", "wakes");
    RIG.leader =
        request ->
            request instanceof Request.Get get && get.waitMillis() > 0
                ? new Reply.Refused(Reply.Cause.OVERLOADED, "Too many.")
                : null;
    try {
      assertThat(errorsOfResolving("sender", "sharer")).isEmpty();
    } finally {
      RIG.leader = _ -> null;
    }
  }

  private List<String> errorsOnceCarriedOn(String laterSteps) {
    team.put(
            "/runbooks/tells",
            "steps: [{%s}]\noutput: ${{ steps.wake.incident }}".formatted(SHARED))
        .expect(201);
    team.put("/runbooks/on", "steps: [{%s, on_doubt: continue}%s]".formatted(SHARED, laterSteps))
        .expect(201);
    team.run("sender", "on");
    return errorsOfResolving("sender");
  }

  private List<String> errorsOfResolving(String... ids) {
    var items =
        Arrays.stream(ids).map(id -> "{'id': '" + id + "', 'step': 'wake', 'attempt': 1}").toList();
    return team.post("/bulk/resolve", "{'outcome': 'applied', 'workflows': %s}".formatted(items))
        .expect(200)
        .findValuesAsText("error");
  }
}
