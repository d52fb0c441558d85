package dev.forkline.api.admin;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiJson;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.catalog.AuditEntry;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.state.Act;
import dev.forkline.store.listing.ActQuery;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Pages through the catalog's changes and the shards' acts together, newest first. */
public final class AuditRoutes {
  private static final Pattern CURSOR =
      Pattern.compile("([0-9]{1,18})(?:_([0-9]{1,18})_([0-9-]{1,64}))?");
  private static final Pattern SENDER = Pattern.compile("\\P{Cntrl}{1,300}");

  private AuditRoutes() {}

  private record Entry(
      @Nullable Long revision,
      Instant at,
      String by,
      @Nullable String namespace,
      String action,
      @Nullable String target) {
    static Entry of(AuditEntry change) {
      return new Entry(
          change.revision(),
          Instant.ofEpochMilli(change.at()),
          change.by(),
          change.namespace(),
          change.action(),
          null);
    }

    static Entry of(Act act) {
      return new Entry(
          null,
          Instant.ofEpochMilli(act.at()),
          act.by(),
          act.target().namespace(),
          ApiJson.word(act.kind()),
          act.target().id());
    }
  }

  private record Page(List<Entry> entries, @Nullable String next) {}

  /** The last change and the last act that have been shown. */
  private record Cursor(long revision, ActQuery.@Nullable Position act) {
    static Cursor of(RequestFields query, CatalogState catalog) {
      if (!query.has("cursor")) {
        return new Cursor(catalog.revision() + 1, null);
      }
      Matcher parts = CURSOR.matcher(query.text("cursor"));
      if (!parts.matches()) {
        throw query.wrong("cursor", "must be the \"next\" of an earlier page");
      }
      return new Cursor(
          Long.parseLong(parts.group(1)),
          parts.group(2) == null
              ? null
              : new ActQuery.Position(Long.parseLong(parts.group(2)), parts.group(3)));
    }

    @Override
    public String toString() {
      return revision + (act == null ? "" : "_" + act.at() + "_" + act.id());
    }
  }

  public static ApiAnswer list(ApiRequest apiRequest) {
    RequestFields query = apiRequest.query();
    CatalogState catalog = apiRequest.catalog();
    int size = query.pageSize();
    Cursor cursor = Cursor.of(query, catalog);
    var wanted =
        new ActQuery(
            apiRequest.scope(),
            query.has("by") ? query.text("by", SENDER) : null,
            query.has("since") ? query.epochMillis("since") : Long.MIN_VALUE,
            cursor.act(),
            size + 1);
    List<AuditEntry> changes =
        catalog.audit().reversed().stream()
            .filter(change -> change.revision() < cursor.revision() && fits(change, wanted))
            .limit(wanted.limit())
            .toList();
    List<Act> acts =
        apiRequest.coordinator().format() < Formats.SIXTH
            ? List.of()
            : apiRequest.coordinator().acts(wanted).join();
    return ApiAnswer.ok(merge(new ArrayDeque<>(changes), new ArrayDeque<>(acts), cursor, size));
  }

  private static boolean fits(AuditEntry change, ActQuery wanted) {
    return change.at() >= wanted.since()
        && (wanted.namespace() == null || wanted.namespace().equals(change.namespace()))
        && (wanted.by() == null || wanted.by().equals(change.by()));
  }

  private static Page merge(Deque<AuditEntry> changes, Deque<Act> acts, Cursor from, int size) {
    var entries = new ArrayList<Entry>();
    Cursor cursor = from;
    while (!changes.isEmpty() || !acts.isEmpty()) {
      if (entries.size() == size) {
        return new Page(entries, cursor.toString());
      }
      if (acts.isEmpty()
          || (!changes.isEmpty() && changes.getFirst().at() >= acts.getFirst().at())) {
        AuditEntry change = changes.removeFirst();
        entries.add(Entry.of(change));
        cursor = new Cursor(change.revision(), cursor.act());
      } else {
        Act act = acts.removeFirst();
        entries.add(Entry.of(act));
        cursor = new Cursor(cursor.revision(), new ActQuery.Position(act.at(), act.id()));
      }
    }
    return new Page(entries, null);
  }
}
