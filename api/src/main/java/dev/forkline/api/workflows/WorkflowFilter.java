package dev.forkline.api.workflows;

import dev.forkline.api.http.ApiJson;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.clock.Lead;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.Names;
import dev.forkline.store.listing.Label;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Span;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which workflows a listing or a preview is about. */
record WorkflowFilter(
    String namespace,
    Set<Status> statuses,
    @Nullable String runbook,
    long since,
    long until,
    List<Label> labels) {
  /** Without a status among the fields, it takes all of {@code allowed}. */
  static WorkflowFilter read(
      ApiRequest apiRequest, RequestFields fields, Set<Status> allowed, List<Label> labels) {
    if (!labels.isEmpty()) {
      LabelFields.requireUpgraded(apiRequest, "A search by label");
    }
    Set<Status> statuses =
        fields.has("status") ? Set.of(fields.choice("status", Status.class)) : allowed;
    if (!allowed.containsAll(statuses)) {
      throw fields.wrong(
          "status", "must be one of " + allowed.stream().map(ApiJson::word).toList());
    }
    Lead lead = apiRequest.coordinator().lead();
    return new WorkflowFilter(
        apiRequest.scope() != null ? apiRequest.namespace() : Span.EVERYWHERE,
        statuses,
        fields.has("runbook") ? fields.text("runbook", Names.NAME) : null,
        fields.has("since") ? Math.max(0, lead.clusterTime(fields.epochMillis("since"))) : 0,
        fields.has("until")
            ? Math.max(0, lead.clusterTime(fields.epochMillis("until")))
            : Long.MAX_VALUE,
        labels);
  }

  /** The first page. */
  Span span(boolean needsPerson, int limit) {
    return Span.of(
        new Query(
            namespace,
            statuses,
            runbook,
            needsPerson,
            since,
            until,
            null,
            limit,
            labels.isEmpty() ? null : labels));
  }
}
