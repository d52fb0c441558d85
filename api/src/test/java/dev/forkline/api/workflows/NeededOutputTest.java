package dev.forkline.api.workflows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NeededOutputTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /items/*/id | {"items": [{"id": 1}, {"id": 2}]} | true
          /items/*/id | {"items": []}                     | true
          /items/*/id | {"items": {"a": {"id": 1}}}       | true
          /items/*/id | {"items": [{"id": 1}, {}]}        | false
          /items/*/id | {"items": "none"}                 | false
          /*/id       | {"ok": true}                      | false
          /*/id       | {"*": {"id": 1}, "ok": true}      | true
          /items/1/id | {"items": [{}, {"id": 2}]}        | true
          /items/id   | {"items": [{"id": 2}]}            | false
          ''          | 0                                 | true
          ''          | null                              | false
          """)
  void anOutputHasAPart(String pointer, String output, boolean has) {
    assertThat(NeededOutput.missing(Stream.of(pointer), Json.parse(output).tree()).isEmpty())
        .isEqualTo(has);
  }
}
