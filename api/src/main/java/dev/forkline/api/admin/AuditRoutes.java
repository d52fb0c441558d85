package dev.forkline.api.admin;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.RequestFields;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Pages through who changed what, newest first. */
public final class AuditRoutes {
  private static final Pattern CURSOR = Pattern.compile("[0-9]{1,18}");

  private AuditRoutes() {}

  private record Entry(
      long revision, Instant at, String by, @Nullable String namespace, String action) {}

  private record Page(List<Entry> entries, @Nullable String next) {}

  public static ApiAnswer list(ApiRequest apiRequest) {
    RequestFields query = apiRequest.query();
    int size = query.pageSize();
    long before =
        query.has("cursor") ? Long.parseLong(query.text("cursor", CURSOR)) : Long.MAX_VALUE;
    String scope = apiRequest.scope();
    List<Entry> entries =
        apiRequest.catalog().audit().reversed().stream()
            .filter(
                entry ->
                    entry.revision() < before && (scope == null || scope.equals(entry.namespace())))
            .limit(size + 1L)
            .map(
                entry ->
                    new Entry(
                        entry.revision(),
                        Instant.ofEpochMilli(entry.at()),
                        entry.by(),
                        entry.namespace(),
                        entry.action()))
            .toList();
    return ApiAnswer.ok(
        entries.size() > size
            ? new Page(entries.subList(0, size), Long.toString(entries.get(size - 1).revision()))
            : new Page(entries, null));
  }
}
