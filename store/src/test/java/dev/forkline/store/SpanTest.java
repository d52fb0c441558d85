package dev.forkline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpanTest extends StoreFixture {

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 99})
  void pagesHaveEachWorkflowOnceThoughNamespacesShareIdsAndStarts(int limit) {
    var expected = new ArrayList<WorkflowKey>();
    for (long startedAt : List.of(8L, 7L)) {
      for (String namespace : List.of("a", "b", "c")) {
        for (String id : List.of("ended", "live")) {
          var workflow = new Facts(new WorkflowKey(namespace, id + startedAt), "triage", startedAt);
          expected.add(workflow.key());
          store.apply(workflow.start());
          if (id.equals("ended")) {
            store.apply(workflow.end(0, Status.COMPLETED, 9));
          }
        }
      }
    }

    var listed = new ArrayList<WorkflowKey>();
    var span = new Span(Stream.of("c", "a", "b").map(in -> Query.newest(in, limit)).toList());
    for (List<Summary> page = store.list(span); !page.isEmpty(); page = store.list(span)) {
      page.forEach(row -> listed.add(row.key()));
      span = span.after(page.getLast().key().namespace(), page.getLast().cursor());
    }
    assertThat(listed).isEqualTo(expected);
  }
}
