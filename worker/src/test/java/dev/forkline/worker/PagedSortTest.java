package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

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
}
