package dev.forkline.api.admin;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.RequestFields;
import dev.forkline.runbook.Names;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Pages through things in the order of their names. */
final class NamePages {
  /** A pool's token is named by its namespace and its pool. */
  private static final Pattern CURSOR = Pattern.compile(Names.NAME + "(/" + Names.NAME + ")?");

  private NamePages() {}

  /**
   * @param list the answer's field
   * @param usualSize as many as the first release could have, since its clients do not page
   * @param after gives those that follow a name
   */
  static <T> ApiAnswer answer(
      RequestFields query,
      String list,
      int usualSize,
      Function<String, Stream<T>> after,
      Function<T, String> name) {
    return answer(query, CURSOR, list, usualSize, after, name);
  }

  /** The same, for names of another form. */
  static <T> ApiAnswer answer(
      RequestFields query,
      Pattern form,
      String list,
      int usualSize,
      Function<String, Stream<T>> after,
      Function<T, String> name) {
    int size = query.has("limit") ? query.pageSize() : usualSize;
    String cursor = query.has("cursor") ? query.text("cursor", form) : "";
    List<T> found = after.apply(cursor).limit(size + 1L).toList();
    return ApiAnswer.ok(
        found.size() > size
            ? Map.of(list, found.subList(0, size), "next", name.apply(found.get(size - 1)))
            : Map.of(list, found));
  }
}
