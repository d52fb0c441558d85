package dev.forkline.api.workflows;

import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a list of doubts. Each write gets one word, and only if its sender is in the list, and
 * the output will do for all who read it.
 */
final class BulkResolution {
  /** How long a sharer's row waits for the word to reach it from the sender. */
  private static final long SHARER_WAIT_MILLIS = 1_000;

  /**
   * One item of the list.
   *
   * @param write null unless its workflow shows or remembers the very doubt that the item names
   * @param failure set if its workflow could not be read, or the output will not do
   */
  private record Entry(
      int place,
      Request.Resolve request,
      @Nullable WriteId write,
      int committed,
      @Nullable ProblemException failure) {
    boolean sharesAWrite() {
      return write != null && !write.workflow().equals(request.key());
    }
  }

  private final ApiRequest apiRequest;
  private final @Nullable OutputTrial trial;
  private final UndoQuestion undos;

  BulkResolution(ApiRequest apiRequest, Settlement settlement, UndoQuestion undos) {
    this.undos = undos;
    this.apiRequest = apiRequest;
    trial = OutputTrial.of(settlement, apiRequest);
  }

  /** Whether one row of a list can stand for all that is in doubt. */
  static boolean covers(@Nullable Phase phase) {
    return !(phase instanceof Phase.Doubting doubting)
        || (doubting.all().size() == 1 && doubting.all().getFirst().index() == null);
  }

  /** The same for a workflow that has ended, whose state and row show only one doubt. It blocks. */
  static boolean coversEnded(ApiRequest apiRequest, WorkflowKey key) {
    return !(apiRequest.coordinator().ask(Request.Get.leftDoubts(key)).join()
            instanceof Reply.Found left)
        || covers(left.progress().phase());
  }

  /** An answer for each request, in their order. */
  List<BulkItem> settle(List<Request.Resolve> requests) {
    List<Integer> places = IntStream.range(0, requests.size()).boxed().toList();
    Map<Object, List<Entry>> byWrite = new LinkedHashMap<>();
    List<Entry> listed = BulkRoutes.each(places, place -> look(place, requests.get(place)));
    for (Entry entry : listed) {
      Object write = entry.write() != null ? entry.write() : entry.place();
      byWrite.computeIfAbsent(write, _ -> new ArrayList<>()).add(entry);
    }
    List<List<Entry>> groups = List.copyOf(byWrite.values());
    // Or a sharer's next write would ask as soon as its sender has the word.
    BulkRoutes.each(listed.stream().filter(this::needsSendRest).toList(), this::awaitVerdict);
    List<BulkItem> words = BulkRoutes.each(groups, this::settleWrite);
    var entries = new ArrayList<Map.Entry<Entry, BulkItem>>();
    for (int i = 0; i < groups.size(); i++) {
      for (Entry entry : groups.get(i)) {
        entries.add(Map.entry(entry, words.get(i)));
      }
    }
    entries.sort(Comparator.comparingInt(each -> each.getKey().place()));
    // All are cleared before any row waits, since a sharer awaits that only briefly.
    var cleared =
        BulkRoutes.each(
            entries, each -> Map.entry(each.getKey(), sendRest(each.getKey(), each.getValue())));
    return BulkRoutes.each(cleared, each -> answer(each.getKey(), each.getValue()));
  }

  private boolean needsSendRest(Entry entry) {
    return entry.sharesAWrite() && entry.request().sendRest() != null;
  }

  private BulkItem awaitVerdict(Entry sharer) {
    return BulkRoutes.send(
        apiRequest, new Request.AwaitVerdict(BulkRoutes.withoutSteps(sharer.request().key())));
  }

  /** Returns the sender's answer, or the sharer's own if it could not be cleared. */
  private BulkItem sendRest(Entry entry, BulkItem word) {
    if (word.error() != null || !needsSendRest(entry)) {
      return word;
    }
    Request.Resolve request = entry.request();
    BulkItem own =
        BulkRoutes.send(
            apiRequest,
            new Request.SendRest(request.output() != null, BulkRoutes.withoutSteps(request.key())));
    return own.error() == null ? word : own;
  }

  private Entry look(int place, Request.Resolve request) {
    try {
      Reply reply = BulkRoutes.look(apiRequest, request.key());
      if (reply instanceof Reply.Found found
          && !(found.remarks().left() == null
              ? covers(found.progress().phase())
              : coversEnded(apiRequest, request.key()))) {
        throw new ProblemException(
            409,
            "It has several writes in doubt, or an item of an at_once. Resolve each by itself.");
      }
      ShownDoubt shown =
          reply instanceof Reply.Found found ? DoubtView.named(found, request) : null;
      if (shown == null) {
        // A step that has carried on may have a doubt that the state does not show.
        WriteId carried =
            reply instanceof Reply.Found found ? OutputTrial.writeOf(request, found) : null;
        return new Entry(place, request, carried, 0, tryOutput(request, reply));
      }
      Doubt doubt = shown.doubt();
      String unanswered = undos.refusal(doubt);
      if (unanswered != null) {
        throw new ProblemException(409, unanswered);
      }
      // The sender's trial covers all who wait for its write.
      boolean covered = !doubt.write().workflow().equals(request.key());
      ProblemException misfit = covered ? null : tryOutput(request, reply);
      return new Entry(
          place, request, doubt.write(), ((Reply.Found) reply).progress().committed(), misfit);
    } catch (CompletionException | ProblemException failure) {
      ProblemException problem = ProblemException.behind(failure);
      if (problem == null) {
        throw failure;
      }
      return new Entry(place, request, null, 0, problem);
    }
  }

  private @Nullable ProblemException tryOutput(Request.Resolve request, Reply state) {
    String refusal = trial == null ? null : trial.refusal(request, state);
    return refusal == null ? null : ProblemException.invalid(refusal);
  }

  /** The sender's answer, or else a refusal that holds for the whole group. */
  private BulkItem settleWrite(List<Entry> group) {
    Entry first = group.getFirst();
    for (Entry entry : group) {
      if (entry.failure() != null) {
        return BulkItem.refused(entry.request().key(), entry.failure());
      }
    }
    WorkflowKey sender = first.write() == null ? first.request().key() : first.write().workflow();
    Entry own =
        group.stream().filter(each -> each.request().key().equals(sender)).findFirst().orElse(null);
    if (own == null) {
      return refusal(
          sender,
          "Its write is that of %s, which is not in this list. Add that workflow, or resolve this one by itself."
              .formatted(sender.id()));
    }
    return BulkRoutes.send(apiRequest, own.request());
  }

  private BulkItem answer(Entry entry, BulkItem word) {
    WorkflowKey key = entry.request().key();
    if (key.equals(word.key())) {
      return word;
    }
    if (word.error() != null) {
      int status = word.unavailable() != null ? 503 : 409;
      return BulkItem.refused(key, new ProblemException(status, word.error()));
    }
    BulkItem awaited =
        BulkRoutes.send(
            apiRequest,
            new Request.Get(
                key, Integer.MAX_VALUE, SHARER_WAIT_MILLIS, Status.IN_DOUBT, entry.committed()));
    // Its leader may have no place for a wait, which is no refusal of the word.
    return awaited.error() != null && awaited.unavailable() == null
        ? BulkRoutes.send(apiRequest, BulkRoutes.withoutSteps(key))
        : awaited;
  }

  private static BulkItem refusal(WorkflowKey key, String reason) {
    return BulkItem.refused(key, new ProblemException(409, reason));
  }
}
