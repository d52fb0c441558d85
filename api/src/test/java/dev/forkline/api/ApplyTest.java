package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tools and runbooks that change together. */
class ApplyTest {
  private final Rig rig = Rig.shared();
  private final Client in = rig.namespace();

  private String tool(String path) {
    return "{'kind': 'tool', 'name': 'evict', 'effect': 'write', 'url': '%s', 'path': '%s'}"
        .formatted(rig.tools.url(""), path);
  }

  private static String runbook(String args) {
    return """
        {'kind': 'runbook', 'name': 'clean', 'steps': [
          {'id': 'ok', 'approval': {'message': 'Sure?'}}, {'id': 'act', 'tool': 'evict', 'args': %s}]}"""
        .formatted(args);
  }

  private Client.Response apply(String... documents) {
    return in.post("/apply", "{'documents': [" + String.join(",", documents) + "]}");
  }

  private String pathOfApproved(String id) {
    in.post("/workflows/" + id + "/approve", "{'step': 'ok'}").expect(200);
    Rig.until(() -> !rig.tools.callsOf(id).isEmpty());
    return rig.tools.callsOf(id).getFirst().path();
  }

  @Test
  void eachWorkflowMakesTheRequestThatStoodBesideItsRunbookLast() {
    apply(runbook("{}"), tool("/misspelt")).expect(200);
    in.run("apply-old", "clean");
    in.put("/tools/evict", tool("/failed")).expect(200);

    JsonNode answer = apply(runbook("{'which': 'all'}"), tool("/${{ args.which }}")).expect(200);
    in.run("apply-new", "clean");

    assertThat(pathOfApproved("apply-old")).isEqualTo("/failed");
    assertThat(pathOfApproved("apply-new")).isEqualTo("/all");
    assertThat(answer.at("/tools/0/version").asInt()).isEqualTo(3);
    assertThat(answer.at("/older/0/runbook").asText()).isEqualTo("clean");
  }

  private String toolAt(String path) {
    return "{'kind': 'tool', 'name': 'evict', 'effect': 'write', 'url': '%s'}"
        .formatted(rig.tools.url(path));
  }

  @Test
  void aUrlsPathThatChangesWithItsCallerIsNotTheOldVersions() {
    apply(runbook("{'n': 1}"), toolAt("/scale/by")).expect(200);
    in.run("apply-by", "clean");

    apply(runbook("{'n': 1}").replace("Sure?", "Really?"), toolAt("/scale/to")).expect(200);
    apply(toolAt("/v2/scale/to")).expect(200);

    assertThat(pathOfApproved("apply-by")).isEqualTo("/scale/by");
  }

  @Test
  void aUrlThatIsMendedByItselfReachesEveryVersionThatHadIt() {
    apply(runbook("{'n': 1}"), toolAt("/sclae")).expect(200);
    in.run("apply-mended", "clean");

    apply(runbook("{'n': 2}"), toolAt("/sclae").replace("'url'", "'path': '/to', 'url'"))
        .expect(200);
    apply(toolAt("/scale").replace("'url'", "'path': '/to', 'url'")).expect(200);

    assertThat(pathOfApproved("apply-mended")).isEqualTo("/scale");
  }

  @Test
  void aMistakeInOneDocumentDefinesNone() {
    String detail = apply(tool("/a"), runbook("{'x': '${{ steps.none }}'}")).detail(400);

    assertThat(detail).startsWith("documents[1]:2: step \"act\"");
    in.get("/tools/evict").expect(404);
  }

  @Test
  void soDoesACallerThatIsLeftBehind() {
    String form = tool("/a").replace("'path'", "'form': {'q': '${{ args.?%s }}'}, 'path'");
    apply(form.formatted("old"), runbook("{'old': 1}")).expect(200);
    String added = "{'kind': 'runbook', 'name': 'added', 'steps': [{'id': 'a', 'wait': '1s'}]}";

    assertThat(apply(added, form.formatted("new")).detail(409)).contains("runbook clean");
    in.get("/runbooks/added").expect(404);

    apply(added, form.formatted("new"), runbook("{'new': 1}")).expect(200);
  }

  @Test
  void aToolAloneMayNotLeaveItsFilterToACallerThatGivesNone() {
    String filtered = tool("/a").replace("'path'", "'query': {'phase': '%s'}, 'path'");
    apply(filtered.formatted("Failed"), runbook("{}")).expect(200);

    assertThat(in.put("/tools/evict", filtered.formatted("${{ args.?phase }}")).detail(409))
        .contains("would no longer send \"phase\"");
    in.put("/tools/evict", filtered.formatted("${{ args.?phase.orValue(1) }}")).expect(200);
  }

  @Test
  void aHoldThatOneDocumentWouldGetPastRefusesAll() {
    apply(tool("/a"), runbook("{}")).expect(200);
    in.put("/tools/evict/hold", "{}").expect(200);
    String read = tool("/a").replace("write", "read");

    in.as("apply-tenant", "admin")
        .post("/apply", "{'documents': [%s, %s]}".formatted(runbook("{'n': 1}"), read))
        .expect(403);
    assertThat(in.get("/runbooks/clean").expect(200).path("version").asInt()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{}",
        "{'documents': 1}",
        "{'documents': [null]}",
        "{'documents': [{'name': 'a'}]}",
        "{'documents': [], 'documents': []}",
        "{'documents': [], 'force': true}"
      })
  void aBodyOfAnotherFormIsRefused(String body) {
    in.post("/apply", body).expect(400);
  }

  @Test
  void aDocumentMayNotBeGivenTwice() {
    assertThat(apply(tool("/a"), tool("/b")).detail(400)).contains("already defined");
  }
}
