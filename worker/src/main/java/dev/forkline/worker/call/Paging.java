package dev.forkline.worker.call;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Endpoint;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.tool.Replies;
import dev.forkline.runbook.tool.ToolReply;
import org.jspecify.annotations.Nullable;

/** Says what follows each page of one attempt at a read. It sends nothing itself. */
public final class Paging {
  public sealed interface Next {}

  public record End(Outcome outcome) implements Next {}

  /** The tool's own request, with these arguments. */
  public record Again(Json args) implements Next {}

  /** The same request, to this address. */
  public record Follow(String address) implements Next {}

  /**
   * A count has met a page that is no 2xx, as it does past the end, but also once its search has
   * expired. The list is {@code whole} if the tool still has the page with these arguments.
   */
  public record Recheck(Json args, Outcome whole) implements Next {}

  private final PagedList list = new PagedList();
  private Verdicts verdicts;

  /** Whether the page before has said that the one which is asked for exists. */
  private boolean announced;

  /** Asks for the last page that was a 2xx, if a count went on from it. */
  private @Nullable Json lastFound;

  private @Nullable Recheck recheck;

  public Paging(Verdicts first) {
    verdicts = first;
  }

  /** For the page that is asked for. */
  public Verdicts verdicts() {
    return verdicts;
  }

  int pages() {
    return list.pages();
  }

  int bytes() {
    return list.bytes();
  }

  /** After a reply that is the tool's answer, and has given this output. */
  public Next after(ToolReply reply, Json output, Endpoint.Pages pages) {
    // An outcome that takes a 404 for "there are none" is wrong about a page that was announced.
    if (announced && !reply.isSuccess()) {
      return new End(failure(verdicts.describe(reply)));
    }
    if (recheck != null) {
      return new End(recheck.whole());
    }
    try {
      list.add(output);
      JsonNode next = verdicts.replies().nextPage(pages, reply);
      if (next == null) {
        return end(reply);
      }
      if (list.pages() == pages.max()) {
        // A part of a list would pass for all of it.
        return new End(
            new Outcome.Rejected("there are more than " + pages.max() + " pages", false));
      }
      if (!(next instanceof ObjectNode changes)) {
        announced = true;
        return new Follow(next.textValue());
      }
      Replies last = verdicts.replies();
      verdicts = verdicts.forPage(last.cursorAfter(pages, changes));
      Json countedFrom = verdicts.replies().countedFrom(last, pages, reply);
      announced = countedFrom == null;
      if (reply.isSuccess()) {
        lastFound = countedFrom;
      }
      return new Again(verdicts.replies().argsSent());
    } catch (ExpressionException | IllegalArgumentException e) {
      return new End(failure(String.valueOf(e.getMessage())));
    }
  }

  private Next end(ToolReply last) {
    var whole = new Outcome.Succeeded(list.whole(), null);
    if (last.isSuccess() || lastFound == null) {
      return new End(whole);
    }
    verdicts = verdicts.forPage(lastFound);
    announced = true;
    recheck = new Recheck(verdicts.replies().argsSent(), whole);
    return recheck;
  }

  Outcome failure(String why) {
    return new Outcome.Rejected(verdicts.quote("after page " + list.pages() + ": " + why), false);
  }
}
