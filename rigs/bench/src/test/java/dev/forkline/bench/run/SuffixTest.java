package dev.forkline.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.workload.Documents;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SuffixTest {
  @Test
  void everyMentionOfAToolIsRenamedAndNoArgument() throws IOException {
    var definition =
        """
        {"name": "a#", "affects": ["b#"], "settle": {"tool": "c#"}, "steps": [
          {"tool": "d#", "hint": {"tool": "e#"}, "args": {"tool": "f", "name": "g"}},
          {"together": [{"tool": "h#"}]}]}
        """;
    assertThat(new Suffix("-7").in(Documents.JSON.readTree(definition.replace("#", ""))))
        .isEqualTo(Documents.JSON.readTree(definition.replace("#", "-7")));
  }
}
