package dev.forkline.api.workflows;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.clock.Lead;
import dev.forkline.coordinator.routing.PageTrimmer;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.Names;
import dev.forkline.store.listing.Caption;
import dev.forkline.store.listing.Cursor;
import dev.forkline.store.listing.Span;
import dev.forkline.store.listing.Summary;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lists workflows in two parts: those that need a person, then the rest. Each is newest first. */
public final class ListingRoutes {
  /** A listing of the whole cluster adds the namespace of the last row. */
  private static final Pattern CURSOR =
      Pattern.compile(
          "(s([0-9a-f]{8})*+)?[pr][0-9]{1,18}-" + Names.WORKFLOW_ID + "(~" + Names.NAME + ")?");

  /** Past this many scans a page comes back short, with a cursor, instead of late. */
  private static final int MAX_SCANS = 10;

  private ListingRoutes() {}

  private record Row(
      String id,
      String namespace,
      String runbook,
      @Nullable Integer runbookVersion,
      @Nullable Map<String, String> labels,
      Status status,
      @Nullable Boolean dryRun,
      Instant startedAt,
      @Nullable Instant endedAt,
      int committedSteps,
      @Nullable WaitingView waiting,
      @Nullable DoubtView inDoubt,
      @Nullable Integer doubtCount) {

    static Row of(Summary row, Lead lead) {
      Caption caption = row.caption();
      return new Row(
          row.key().id(),
          row.key().namespace(),
          row.runbook(),
          caption == null ? null : caption.version(),
          caption == null ? null : row.labels(),
          row.status(),
          (caption != null && caption.dryRun()) ? true : null,
          Instant.ofEpochMilli(lead.timeOfDay(row.startedAt())),
          row.status().isEnded() ? Instant.ofEpochMilli(lead.timeOfDay(row.endedAt())) : null,
          row.committed(),
          WaitingView.of(row.phase(), lead),
          DoubtView.of(row.key(), row.phase()),
          row.phase() instanceof Phase.Doubting doubting && doubting.all().size() > 1
              ? Integer.valueOf(doubting.all().size())
              : null);
    }
  }

  /** What a person may be asked for. */
  private enum Awaited {
    APPROVAL(Phase.Approving.class),
    HOLD(Phase.Held.class);

    final Class<? extends Phase> phase;

    Awaited(Class<? extends Phase> phase) {
      this.phase = phase;
    }
  }

  private record Page(List<Row> workflows, @Nullable String next) {}

  public static ApiAnswer list(ApiRequest apiRequest) {
    RequestFields query = apiRequest.query();
    var filter =
        WorkflowFilter.read(
            apiRequest, query, EnumSet.allOf(Status.class), LabelFields.ofQuery(apiRequest));
    Awaited awaited = query.has("waiting_for") ? query.choice("waiting_for", Awaited.class) : null;
    int size = query.pageSize();
    String cursor = query.has("cursor") ? query.text("cursor", CURSOR) : null;
    var shown = new ShownRows(cursor);
    cursor = cursor == null ? null : cursor.replaceFirst("^s[0-9a-f]*", "");
    boolean people = cursor == null || cursor.startsWith("p");
    String after = cursor == null ? null : cursor.substring(1);
    var rows = new ArrayList<Row>();
    for (int scan = 0; scan < MAX_SCANS; scan++) {
      int limit = scan < 2 ? size + 1 : ApiLimits.MAX_PAGE_ITEMS + 1;
      List<Summary> found =
          apiRequest.coordinator().list(from(after, filter.span(people, limit))).join();
      for (Summary row : found) {
        boolean isDue = people ? row.needsPerson() : !row.needsPerson() || shown.lacks(row.key());
        if (isDue && (awaited == null || awaited.phase.isInstance(row.phase()))) {
          if (rows.size() == size
              || (PageTrimmer.isAbridged(row) && !row.equals(found.getFirst()))) {
            return ApiAnswer.ok(new Page(rows, shown.before(cursor)));
          }
          rows.add(Row.of(row, apiRequest.coordinator().lead()));
          if (people) {
            shown.add(row.key());
          }
        }
        after = row.cursor() + (apiRequest.scope() == null ? "~" + row.key().namespace() : "");
        cursor = (people ? "p" : "r") + after;
      }
      if (found.size() < limit) {
        if (!people || awaited != null) {
          return ApiAnswer.ok(new Page(rows, null));
        }
        people = false;
        after = null;
      }
    }
    return ApiAnswer.ok(new Page(rows, shown.before(cursor)));
  }

  private static Span from(@Nullable String after, Span span) {
    if (after == null) {
      return span;
    }
    String[] parts = after.split("~", 2);
    String namespace = parts.length > 1 ? parts[1] : span.query().namespace();
    return span.after(namespace, Cursor.parse(parts[0]));
  }
}
