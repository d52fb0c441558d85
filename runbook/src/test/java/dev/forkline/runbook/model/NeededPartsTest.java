package dev.forkline.runbook.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a person who makes up a write's reply must put in it. */
class NeededPartsTest {
  private static final String ONE = "{'id': 'w', 'tool': 't'}";
  private static final String MANY = "{'id': 'w', 'tool': 't', 'for_each': [1, 2]}";
  private static final String ROWS =
      "{'id': 'w', 'tool': 't', 'for_each': [1, 2], 'on_item_error': 'continue'}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          steps.w.map(t, t.id)                                | /id
          steps.w.filter(t, t.open).map(t, t.owner.name)      | /open /owner/name
          steps.w.exists(t, t[`a/b`] > 1)                     | /a~1b
          steps.w.map(t, t.tags.map(t, t.key))                | /tags/*/key
          steps.w.map(t, t.tags.join(`,`))                    | /tags
          steps.w.map(t, t.tags).flatten().map(g, g.key)      | /tags/*/key
          steps.w.sortBy(t, t.at).reverse()[0].id             | /at /id
          steps.w.map(t, {`a`: t.x, `b`: t.y}).map(p, p.a.id) | /x/id /y
          cel.bind(all, steps.w, all.map(t, t.id))            | /id
          steps.?w.orValue([]).map(t, t.id)                   | /id
          (input.b ? steps.w : []).map(t, t.id)               | /id
          steps.w[input.n].id                                 | /id
          [steps.w, steps.w[1].id, steps.w[0].other]          | /id
          steps.w.exists(t, has(t.reply.error))               | /reply
          steps.w.map(t, t.?a.?b.orValue(t.c[?0].orValue(1))) | /c
          steps.w.map(t, input.list.map(t, t.id))             | ''
          """)
  void ofTheSecondReplyOfAList(String expression, String pointers) {
    assertThat(needed(MANY, expression, 1)).containsExactly(pointers.split(" "));
  }

  @Test
  void ofAListInOneReply() {
    assertThat(needed(ONE, "steps.w.items.map(t, t.id)", null)).containsExactly("/items/*/id");
  }

  @Test
  void ofARow() {
    String ids = "steps.w.filter(r, r.status == `completed`).map(r, r.output.id)";

    assertThat(needed(ROWS, ids, 0)).containsExactly("/id");
    assertThat(needed(ROWS, "steps.w[0].status", 0)).isEmpty();
  }

  @Test
  void ofAnyReplyOfAList() {
    assertThat(needed(MANY, "[steps.w[0].a, steps.w[1].b]", null)).containsExactly("/a", "/b");
    assertThat(needed(MANY, "steps.w[0].a", 1)).isEmpty();
  }

  @Test
  void throughTheItemOfALaterStep() {
    String later =
        "{'id': 'l', 'tool': 't', 'for_each': 'steps.w.filter(t, t.open)',"
            + " 'args': {'id': '${{ item.id }}', 'to': '${{ item.people.map(p, p.mail) }}'}}";

    assertThat(needed(MANY + ", " + later, "1", 0))
        .containsExactly("/id", "/open", "/people/*/mail");
  }

  @Test
  void notWhatALaterStepOnlyLooksForInItsItem() {
    String later =
        "{'id': 'l', 'tool': 't', 'for_each': 'steps.w.rows',"
            + " 'args': {'a': '${{ has(item.reply.error) }}', 'b': '${{ item.?b.c.orValue(1) }}'}}";

    assertThat(needed(ONE + ", " + later, "1", null)).containsExactly("/rows/*/reply");
  }

  @Test
  void choicesThatDoubleAtEachLevelAreCutShort() {
    String nested = "cel.bind(v, input.b ? v.p : v.q, ".repeat(24) + "v.id" + ")".repeat(24);

    assertThat(needed(ONE, "cel.bind(v, steps.w, " + nested + ")", null)).hasSizeBetween(1, 1000);
  }

  private static List<String> needed(String steps, String output, @Nullable Integer row) {
    String text = "{'name': 'r', 'steps': [%s], 'output': '${{ %s }}'}".formatted(steps, output);
    Json runbook = Json.parse(text.replace('\'', '"').replace('`', '\''));
    return Runbook.of(runbook).steps().getFirst().neededOutput(row);
  }
}
