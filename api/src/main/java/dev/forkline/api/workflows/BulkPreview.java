package dev.forkline.api.workflows;

import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.RequestFields;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Names;
import dev.forkline.store.listing.Span;
import dev.forkline.store.listing.Summary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Finds the workflows that fit a bulk request's filter, and on which the request can act. */
final class BulkPreview {
  private static final int MOST = ApiLimits.MAX_PAGE_ITEMS;

  /** About a full page from each of 24 shards. */
  static final long SCAN_BYTES = 8 << 20;

  private BulkPreview() {}

  /** Those that are being cancelled are left out, or a thousand of them would hide the rest. */
  static BulkRoutes.Result ofCancel(ApiRequest apiRequest, RequestFields body) {
    boolean onlyRestored = body.flag("restored", false);
    var items = new ArrayList<BulkItem>();
    scan(
        apiRequest,
        body,
        EnumSet.of(Status.RUNNING, Status.WAITING, Status.IN_DOUBT),
        _ -> true,
        _ -> Optional.empty(),
        page -> {
          BulkRoutes.each(
                  page,
                  item ->
                      isToCancel(apiRequest, item, onlyRestored)
                          ? List.of(item)
                          : List.<BulkItem>of())
              .forEach(items::addAll);
          return items.size() <= MOST;
        });
    return new BulkRoutes.Result(
        true, items.stream().limit(MOST).toList(), items.size() > MOST, null);
  }

  private static boolean isToCancel(ApiRequest apiRequest, BulkItem item, boolean onlyRestored) {
    if (item.status() != Status.IN_DOUBT) {
      // Of an ended workflow, a cancel drops only a notice that a restore keeps back.
      return item.step() == null || item.showsAKeptNotice();
    }
    if (!(BulkRoutes.look(apiRequest, item.key()) instanceof Reply.Found found)) {
      return false;
    }
    Progress progress = found.progress();
    Restore restore = apiRequest.coordinator().catalog().restore();
    // A new incident can share a key with a workflow of the backup.
    boolean isNew = restore != null && restore.id().equals(progress.clearedFor());
    return !progress.wasCancelledPlainly() && !(onlyRestored && isNew);
  }

  /** A word on a sharer is one on its sender's write, so it is listed only with its sender. */
  static BulkRoutes.Result ofResolve(ApiRequest apiRequest, RequestFields body) {
    var undos = UndoQuestion.read(body);
    var found = new ArrayList<BulkItem>();
    var senders = new HashSet<WorkflowKey>();
    var ofDropped = new HashSet<WorkflowKey>();
    var leftOut = new ArrayList<BulkItem>();
    scan(
        apiRequest,
        body,
        EnumSet.of(Status.IN_DOUBT),
        row -> BulkResolution.covers(row.phase()),
        row -> undos.refusal(row.phase()),
        page -> {
          for (BulkItem item : withOneDoubt(apiRequest, page)) {
            if (item.error() != null) {
              if (leftOut.size() < MOST) {
                leftOut.add(item);
              }
              continue;
            }
            boolean kept =
                item.sharedFrom() == null
                    ? senders.size() <= MOST && senders.add(item.key())
                    : found.size() - senders.size() <= MOST;
            if (kept) {
              found.add(item);
            } else {
              ofDropped.add(item.sender());
            }
          }
          return senders.size() <= MOST;
        });
    var listed = new ArrayList<BulkItem>();
    int roomForSharers = MOST - senders.size();
    for (BulkItem item : found) {
      if (!senders.contains(item.sender())) {
        leftOut.add(item);
      } else if (item.sharedFrom() == null || roomForSharers-- > 0) {
        listed.add(item);
      }
    }
    boolean more = senders.size() > MOST;
    boolean lacksSharers = roomForSharers < 0 || !Collections.disjoint(senders, ofDropped);
    return new BulkRoutes.Result(
        true,
        listed.stream().limit(MOST).toList(),
        more || lacksSharers,
        more || leftOut.isEmpty() ? null : leftOut);
  }

  private static List<BulkItem> withOneDoubt(ApiRequest apiRequest, List<BulkItem> page) {
    return BulkRoutes.each(
            page,
            item ->
                Optional.of(item)
                    .filter(
                        it ->
                            it.status() == Status.IN_DOUBT
                                || BulkResolution.coversEnded(apiRequest, it.key())))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** Gives pages of those that fit, newest first, for as long as the taker wants more. */
  private static void scan(
      ApiRequest apiRequest,
      RequestFields body,
      Set<Status> allowed,
      Predicate<Summary> fits,
      Function<Summary, Optional<String>> refusal,
      Predicate<List<BulkItem>> taker) {
    String step = body.has("step") ? body.text("step", Names.FULL_STEP_ID) : null;
    boolean onlyRestored = body.flag("restored", false);
    apiRequest.hold(SCAN_BYTES);
    Span span =
        WorkflowFilter.read(apiRequest, body, allowed, LabelFields.ofFilter(body))
            .span(false, MOST + 1);
    Set<Status> statuses = span.query().statuses();
    while (true) {
      List<Summary> rows = apiRequest.coordinator().list(span).join();
      List<BulkItem> page =
          rows.stream()
              .filter(fits)
              // One that is asked for by its own status is meant whole, whatever doubt it has left.
              .map(
                  row ->
                      row.status() != Status.IN_DOUBT && statuses.contains(row.status())
                          ? BulkItem.whole(row)
                          : BulkItem.of(row).leftOut(refusal.apply(row).orElse(null)))
              .filter(item -> step == null || step.equals(item.step()))
              .filter(item -> !onlyRestored || item.restored() != null)
              .toList();
      if (!taker.test(page) || rows.size() < span.limit()) {
        return;
      }
      span = span.after(rows.getLast().key().namespace(), rows.getLast().cursor());
    }
  }
}
