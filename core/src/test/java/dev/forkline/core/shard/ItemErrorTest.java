package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import org.junit.jupiter.api.Test;

/** A {@code for_each} that carries on after an item fails. */
class ItemErrorTest {
  private static final Outcome GONE = new Outcome.Rejected("HTTP 404", false);

  private static Story started(String top, String fields) {
    var story =
        new Story(
            top
                + "steps:\n"
                + "  - {id: all, on_item_error: continue, args: {n: '${{ 6 / item }}', i: '${{ index }}'}, "
                + fields
                + "}\n"
                + "  - {id: tell, tool: chat, args: {s: '${{ steps.all.map(r, r.status) }}'}}");
    story.submit("a");
    return story;
  }

  @Test
  void eachReadHasARowWhateverBecameOfTheOthers() {
    var story = started("", "tool: logs, for_each: [1, 0, 2, 3]");
    story.end(story.reads.get(2), Story.success("'c'"));
    story.end(story.reads.get(1), GONE);
    assertThat(story.get("a").steps()).isEmpty();
    story.end(story.reads.get(0), Story.success("'a'"));

    StepRecord all = story.get("a").steps().getFirst();
    assertThat(all.args())
        .hasToString("[{'n':6,'i':0},null,{'n':3,'i':2},{'n':2,'i':3}]".replace('\'', '"'));
    assertThat(all.error()).startsWith("2 of 4 items failed, first item 1: cannot evaluate");
    assertThat(String.valueOf(all.output()).replace('"', '\''))
        .endsWith(
            "{'index':2,'item':2,'status':'failed','output':null,'error':'HTTP 404'},"
                + "{'index':3,'item':3,'status':'completed','output':'c','error':null}]");
    assertThat(story.writtenArgs())
        .containsExactly("{'s':['completed','failed','failed','completed']}");
  }

  @Test
  void theLaterWritesAreSentOnceAcrossANewLeader() {
    var story = started("", "tool: page, for_each: [1, 0, 2, 3], on_doubt: continue");
    story.endWrite(GONE);
    story.failOver();
    story.endWrite(new Outcome.Unknown("HTTP 500", 0));
    story.endWrite(Story.success("'c'"));

    assertThat(story.writtenArgs())
        .containsExactly(
            "{'n':6,'i':0}",
            "{'n':3,'i':2}",
            "{'n':2,'i':3}",
            "{'s':['failed','failed','in_doubt','completed']}");
  }

  @Test
  void aDeadlineIsNoItemsErrorAndAResumeSendsOnlyWhatIsOwed() {
    var story = started("deadline: 1s\n", "tool: page, for_each: [1, 2, 3]");
    story.endWrite(GONE);
    story.pass(1000);
    story.endWrite(Story.success("'b'"));
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(((Phase.Ended) story.get("a").progress().phase()).error())
        .contains("after 2 of 3 items", "deadline");

    story.ask(new Request.Resume(Story.key("a"), "test"));
    story.endWrite(Story.success("'c'"));
    assertThat(story.writtenArgs())
        .containsExactly(
            "{'n':6,'i':0}",
            "{'n':3,'i':1}",
            "{'n':2,'i':2}",
            "{'s':['failed','completed','completed']}");
  }

  @Test
  void aStepWhoseItemsAllLackArgumentsStillHasItsRows() {
    for (String tool : new String[] {"logs", "page"}) {
      assertThat(started("", "tool: " + tool + ", for_each: [0]").writtenArgs())
          .containsExactly("{'s':['failed']}");
    }
  }
}
