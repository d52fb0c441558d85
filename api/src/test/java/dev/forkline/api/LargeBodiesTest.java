package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bodies within their limit, whose trees would be forty times as large. */
class LargeBodiesTest {
  private static final Rig RIG = Rig.shared();

  /** 14.4 MiB of text, and three million objects. */
  private static final String NESTS =
      Collections.nCopies(60_000, "{'':".repeat(50) + 0 + "}".repeat(50)).toString();

  private final Client team = RIG.namespace();

  @BeforeEach
  void define() {
    team.put("/runbooks/look", "steps: [{id: look, tool: echo}]").expect(201);
    team.put("/alert-routes", "{'routes': [{'runbook': 'look', 'input': {}}]}").expect(200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          413 | PUT  | /workflows/w         | {'runbook': 'look', 'input': NESTS}
          413 | PUT  | /workflows/w         | {'runbook': NESTS}
          400 | PUT  | /workflows/w         | NESTS
          413 | POST | /workflows/w/resolve | {'outcome': 'applied', 'output': NESTS}
          400 | POST | /alertmanager        | {'alerts': [{'extra': NESTS}]}
          400 | POST | /alertmanager        | {'alerts': [{'labels': {'a': NESTS}}]}
          200 | POST | /alertmanager        | {'alerts': [], 'groupLabels': NESTS}
          """)
  void noTreeIsMadeOfWhatIsRefusedOrIgnored(int status, String method, String path, String form) {
    String body = form.replace("NESTS", NESTS).replace('\'', '"');
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getTotalThreadAllocatedBytes();

    team.send(method, path, body).expect(status);

    assertThat(threads.getTotalThreadAllocatedBytes() - before).isLessThan(25L * body.length());
  }

  @Test
  void anInputIsMeasuredAsItIsStoredAndNotAsItIsWritten() {
    String escaped = "\\u0041".repeat(2_000_000);

    team.put("/workflows/w", "{'runbook': 'look', 'input': {'a': '%s'}}".formatted(escaped))
        .expect(201);
  }

  @ParameterizedTest
  @CsvSource({"x,17", "é\\n\\u0041\\\\,5", "x,50"})
  void anAlertThatIsTooLargeKeepsNoOtherFromStarting(String text, int millions) {
    String notes = "{'note': '%s'}".formatted(text.repeat(millions << 20));
    String delivery =
        "{'alerts': [%s, %s, %s], 'commonAnnotations': %s}"
            .formatted(alert("a", "{}"), alert("b", notes), alert("c", "{}"), notes);

    assertThat(team.post("/alertmanager", delivery).detail(400)).contains("1 of 3", "15 MiB");

    assertThat(team.get("/workflows").expect(200).findValuesAsText("id"))
        .containsExactlyInAnyOrder("look.a.0", "look.c.0");
  }

  @Test
  void anAlertOfFifteenMebibytesStartsItsWorkflow() {
    String notes = "{'note': '%s'}".formatted("x".repeat(15 << 20));

    team.post("/alertmanager", "{'alerts': [%s]}".formatted(alert("a", notes))).expect(200);
  }

  private static String alert(String fingerprint, String annotations) {
    return "{'status': 'firing', 'annotations': %s, 'fingerprint': '%s', 'startsAt': '1970-01-01T00:00:00Z'}"
        .formatted(annotations, fingerprint);
  }
}
