package dev.forkline.api.workflows;

import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Summary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tries a resolved output on the workflows that wait for the same write. The leader that takes the
 * word knows their runbooks, but not their values. It blocks, and is thread-safe.
 */
final class OutputTrial {
  private final ApiRequest apiRequest;
  private final Json output;

  /** Who waits for another's write, by namespace. Each is listed once for the whole request. */
  private final Map<String, Map<WriteId, List<WorkflowKey>>> sharers = new HashMap<>();

  private OutputTrial(ApiRequest apiRequest, Json output) {
    this.apiRequest = apiRequest;
    this.output = output;
  }

  /** Null if any output will do. */
  static @Nullable OutputTrial of(Settlement settlement, ApiRequest apiRequest) {
    Json output = settlement.output();
    if (output == null || settlement.force()) {
      return null;
    }
    apiRequest.hold(output.view());
    return new OutputTrial(apiRequest, output);
  }

  /** Null unless the word must be refused. {@code state} is that of its workflow. */
  @Nullable String refusal(Request.Resolve word, Reply state) {
    if (!(state instanceof Reply.Found found)) {
      return null;
    }
    LocalCatalog catalog = apiRequest.coordinator().catalog();
    WriteId write = writeOf(word, found);
    if (write == null || !NeededOutput.isReadBySharers(found, word.step(), word.index(), catalog)) {
      return null;
    }
    return BulkRoutes.each(waitingFor(write), sharer -> ask(sharer, write)).stream()
        .flatMap(Optional::stream)
        .findFirst()
        .orElse(null);
  }

  /** That of a doubt which is shown, or which its step has carried on past. */
  static @Nullable WriteId writeOf(Request.Resolve word, Reply.Found found) {
    ShownDoubt shown = DoubtView.named(found, word);
    if (shown != null) {
      return shown.doubt().write();
    }
    return Stream.ofNullable(found.progress().carriedDoubts())
        .flatMap(List::stream)
        .filter(it -> it.step().equals(word.step()) && it.number() == word.attempt())
        .map(Progress.CarriedDoubt::write)
        .findFirst()
        .orElse(null);
  }

  private synchronized List<WorkflowKey> waitingFor(WriteId write) {
    return sharers
        .computeIfAbsent(write.workflow().namespace(), this::list)
        .getOrDefault(write, List.of());
  }

  private Map<WriteId, List<WorkflowKey>> list(String namespace) {
    if (sharers.isEmpty()) {
      apiRequest.hold(BulkPreview.SCAN_BYTES);
    }
    var found = new HashMap<WriteId, List<WorkflowKey>>();
    var query =
        new Query(
            namespace,
            Set.of(Status.IN_DOUBT),
            null,
            false,
            0,
            Long.MAX_VALUE,
            null,
            ApiLimits.MAX_PAGE_ITEMS);
    while (true) {
      List<Summary> rows = apiRequest.coordinator().list(query).join();
      for (Summary row : rows) {
        if (row.phase() instanceof Phase.Doubting doubting) {
          doubting.all().stream()
              .map(shown -> shown.doubt().write())
              .filter(write -> !write.workflow().equals(row.key()))
              .distinct()
              .forEach(
                  write -> found.computeIfAbsent(write, _ -> new ArrayList<>()).add(row.key()));
        }
      }
      if (rows.size() < query.limit()) {
        return found;
      }
      query = query.next(rows.getLast());
    }
  }

  private Optional<String> ask(WorkflowKey sharer, WriteId write) {
    Reply reply = apiRequest.coordinator().ask(new Request.TryOutput(sharer, write, output)).join();
    if (!(reply instanceof Reply.Refused refused)) {
      return Optional.empty();
    }
    if (refused.cause() != Reply.Cause.INVALID) {
      throw RefusalProblems.problem(refused);
    }
    return Optional.of(
        "For %s, which shares the write: %s".formatted(sharer.id(), refused.message()));
  }
}
