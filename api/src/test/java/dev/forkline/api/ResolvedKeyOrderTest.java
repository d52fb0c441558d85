package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An output that a person gives reaches the next tool as the tool's own reply would. */
class ResolvedKeyOrderTest {
  private static final Rig RIG = Rig.shared();
  private static final String VERDICT = "'outcome': 'applied', 'output': {'time': 1, 'host': 2}";

  private final Client team = RIG.namespace();

  @BeforeEach
  void define() {
    team.put(
            "/runbooks/r",
            "steps: [{id: a, tool: flaky}, {id: b, tool: page, args: {by: \"${{ steps.a }}\"}}]")
        .expect(201);
  }

  @Test
  void forOneWorkflow() {
    team.post("/workflows/ordered/resolve", "{%s, %s}".formatted(doubtOf("ordered"), VERDICT))
        .expect(200);

    assertSentInOrder("ordered");
  }

  @Test
  void inBulk() {
    team.post(
            "/bulk/resolve",
            "{'workflows': [{'id': 'all-ordered', %s}], %s}"
                .formatted(doubtOf("all-ordered"), VERDICT))
        .expect(200);

    assertSentInOrder("all-ordered");
  }

  private String doubtOf(String id) {
    return "'step': 'a', 'attempt': " + team.run(id, "r").at("/in_doubt/attempt").asInt();
  }

  private void assertSentInOrder(String id) {
    Rig.until(() -> RIG.tools.callsOf(id).getLast().path().equals("/page"));
    assertThat(new String(RIG.tools.callsOf(id).getLast().body(), UTF_8))
        .isEqualTo("{\"by\":{\"time\":1,\"host\":2}}");
  }
}
