package dev.forkline.worker.call;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.call.ToolReply;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.tool.Endpoint;
import org.jspecify.annotations.Nullable;

/** Says what follows each page of one attempt at a read. It sends nothing itself. */
public final class Paging {
  public sealed interface Next {}

  public record End(Outcome outcome) implements Next {}

  /** The tool's own request, with these arguments. */
  public record Again(Json args) implements Next {}

  /** The same request, to this address. */
  public record Follow(String address) implements Next {}

  private final PagedList list = new PagedList();
  private Verdicts verdicts;
  private boolean cacheable;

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

  int cursorBytes() {
    return verdicts.cursor() == null ? 0 : verdicts.cursor().size();
  }

  /** Between two pages. The cursor is also in the next one's arguments. */
  long heldBytes() {
    return bytes() + 2L * cursorBytes();
  }

  /** The whole list if this reply says that the page before was the last, or else null. */
  public @Nullable Outcome endedBy(int status) {
    Endpoint.Pages pages = verdicts.tool().endpoint().pages();
    return list.pages() > 0 && pages != null && pages.end().contains(status) ? whole() : null;
  }

  /** After a reply that is the tool's answer, and has given this output. */
  public Next after(ToolReply reply, Json output, Endpoint.Pages pages) {
    // A search that has expired answers just as the end of a list does. Only the author can tell.
    if (list.pages() > 0 && !reply.isSuccess()) {
      return new End(
          failure(
              "if this status ends the list, name it as end under pages. "
                  + verdicts.describe(reply)));
    }
    try {
      list.add(output);
      cacheable |= CacheHeaders.allowCaching(reply.headers());
      JsonNode next = verdicts.replies().nextPage(pages, reply);
      if (next == null) {
        return new End(whole());
      }
      if (list.pages() == pages.max()) {
        // A part of a list would pass for all of it.
        return new End(
            new Outcome.Rejected("there are more than " + pages.max() + " pages", false));
      }
      if (!(next instanceof ObjectNode changes)) {
        return new Follow(next.textValue());
      }
      verdicts = verdicts.forPage(verdicts.replies().cursorAfter(pages, changes));
      return new Again(verdicts.replies().argsSent());
    } catch (ExpressionException | IllegalArgumentException e) {
      return new End(failure(String.valueOf(e.getMessage())));
    }
  }

  private Outcome whole() {
    return Outcome.Succeeded.with(list.whole(), cacheable);
  }

  Outcome failure(String why) {
    return new Outcome.Rejected(verdicts.quote("after page " + list.pages() + ": " + why), false);
  }
}
