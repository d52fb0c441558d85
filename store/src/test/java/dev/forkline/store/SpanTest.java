package dev.forkline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Span;
import dev.forkline.store.listing.Summary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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
    var span = Span.of(Query.newest(Span.EVERYWHERE, limit));
    for (List<Summary> page = store.list(span, _ -> true, null);
        !page.isEmpty();
        page = store.list(span, _ -> true, null)) {
      page.forEach(row -> listed.add(row.key()));
      span = span.after(page.getLast().key().namespace(), page.getLast().cursor());
    }
    assertThat(listed).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 900})
  void manyNamespacesArePagedInOrderWithoutTheDeletedOnes(int limit) {
    var expected = new ArrayList<WorkflowKey>();
    for (int i = 0; i < 5_000; i++) {
      // Every tenth took a minute, so endings are not in the order of starts.
      long endedAt = 100_000 + 100L * i;
      long startedAt = endedAt - (i % 10 == 0 ? 60_050 : 0);
      var key = new WorkflowKey("team" + i % 41, "w" + (1_000_000 + startedAt));
      var workflow = new Facts(key, "triage", startedAt);
      store.apply(workflow.start());
      store.apply(workflow.end(0, Status.COMPLETED, endedAt));
      if (i % 41 != 3) {
        expected.add(key);
      }
    }
    expected.sort(Comparator.comparing(WorkflowKey::id).reversed());

    var listed = new ArrayList<WorkflowKey>();
    var span = Span.of(Query.newest(Span.EVERYWHERE, limit));
    for (int pages = 0; pages < 6; pages++) {
      List<Summary> page = store.list(span, name -> !name.equals("team3"), null);
      page.forEach(row -> listed.add(row.key()));
      span = span.after(page.getLast().key().namespace(), page.getLast().cursor());
    }

    assertThat(listed).isEqualTo(expected.subList(0, Math.min(6 * limit, expected.size())));
  }
}
