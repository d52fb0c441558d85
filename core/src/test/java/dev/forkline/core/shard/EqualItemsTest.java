package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EqualItemsTest {
  @Test
  void eachOfSeveralEqualItemsHasItsOwnCall() {
    var story = new Story("steps: [{id: probe, tool: health, for_each: [1, 2, 3]}]");
    story.submit("a");

    assertThat(story.reads).hasSize(3);
    for (int item : new int[] {2, 0, 1}) {
      story.end(story.reads.get(item), Story.success("" + item));
    }
    assertThat(story.get("a").steps().getFirst().output()).isEqualTo(Story.json("[0,1,2]"));
  }
}
