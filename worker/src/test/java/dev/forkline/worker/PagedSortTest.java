package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagedSortTest extends Rig {
  @Test
  void everyPageIsAskedForWithTheKeysInTheirOrder() throws Exception {
    String keys = "{\"time\":1,\"host\":2}";
    String first = "{\"rows\":[%s],\"last\":%s}".formatted(keys, keys);
    server.script =
        request -> request.reply(200, server.seen.size() == 1 ? first : "{\"rows\":[]}");
    Json tool =
        tool("read", "pages: {max: 2, next: {after: '${{ body.?last }}'}}", "output: body.rows");

    assertThat(leader.read(tool, "{\"sort\":" + keys + "}")).isEqualTo(success("[" + keys + "]"));
    assertThat(server.seen.getLast().body()).contains("\"sort\":" + keys, "\"after\":" + keys);
  }

  @ParameterizedTest
  @ValueSource(strings = {"fresh_for: 30s", "share_for: 10s"})
  void theNamesOfArgumentsAreSentAsWritten(String field) throws Exception {
    String sent = "\"time\":{\"z\":1,\"y\":2},\"host\":2";
    String args = "{" + sent + "}";
    server.script =
        request -> request.reply(200, server.seen.size() == 1 ? "{\"last\":7}" : "{\"id\":1}");
    String pages = "pages: {max: 2, next: {after: '${{ body.?last }}'}}";
    String job = "job: {id: body.id, poll: {path: '/${{ job_id }}'}, done: 'true'}";

    assertThat(leader.read(tool("read", field, pages, "output: '[1]'"), args))
        .isEqualTo(success("[1,1]"));
    assertThat(leader.read(tool("read", field, job), args)).isEqualTo(success("{\"id\":1}"));

    assertThat(server.seen)
        .map(ScriptedTool.Seen::body)
        .startsWith("{" + sent + "}", "{" + sent + ",\"after\":7}", "{" + sent + "}");
  }
}
