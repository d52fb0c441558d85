package dev.forkline.runbook.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * All the items of a {@code for_each} that carries on after an item fails. The step's output has a
 * row for each, so one bad item loses none of the other replies.
 */
public record ItemRows(List<Item> items) {
  private static final Pattern FAILURES = Pattern.compile("\\d+ of \\d+ items failed");

  /** {@code error} says why it has no call: its arguments cannot be evaluated. */
  public record Item(Json value, @Nullable String error) {}

  /** How an item ended. */
  public enum Status {
    COMPLETED,
    FAILED,
    IN_DOUBT
  }

  /** What became of one item. */
  public record Row(Status status, @Nullable Json output, @Nullable String error) {
    public static Row completed(Json output) {
      return new Row(Status.COMPLETED, output, null);
    }

    public static Row failed(String error) {
      return new Row(Status.FAILED, null, error);
    }
  }

  /** The step's output, given the rows of its calls so far. */
  public Json output(List<Row> calls) {
    var output = new ArrayList<Json>();
    for (Row row : rows(calls)) {
      // Joined as text, so that each reply stays as its tool wrote it.
      String text =
          "{\"index\":%s,\"item\":%s,\"status\":\"%s\",\"output\":%s,\"error\":%s}"
              .formatted(
                  output.size(),
                  items.get(output.size()).value(),
                  row.status().name().toLowerCase(Locale.ROOT),
                  Objects.requireNonNullElse(row.output(), Json.NULL),
                  row.error() == null ? Json.NULL : Json.of(TextNode.valueOf(row.error())));
      output.add(Json.trusted(text.getBytes(UTF_8)));
    }
    return Json.array(output);
  }

  /** The step's error, which says how many items failed, or null if none did. */
  public @Nullable String failures(List<Row> calls) {
    List<Row> rows = rows(calls);
    List<Row> failed = rows.stream().filter(row -> row.status() == Status.FAILED).toList();
    return failed.isEmpty()
        ? null
        : "%d of %d items failed, first item %d: %s"
            .formatted(
                failed.size(),
                items.size(),
                rows.indexOf(failed.getFirst()),
                failed.getFirst().error());
  }

  /** A step has an error too if all its writes took effect, and a reply cannot be used. */
  public static boolean tellsOfFailures(@Nullable String error) {
    return error != null && FAILURES.matcher(error).lookingAt();
  }

  private List<Row> rows(List<Row> calls) {
    var rows = new ArrayList<Row>();
    Iterator<Row> next = calls.iterator();
    for (Item item : items) {
      if (item.error() == null && !next.hasNext()) {
        break;
      }
      rows.add(item.error() == null ? next.next() : Row.failed(item.error()));
    }
    return rows;
  }

  /** The arguments of its calls, each at its item's index, with null where there is no call. */
  List<Json> align(List<Json> args) {
    Iterator<Json> next = args.iterator();
    return items.stream().map(item -> item.error() == null ? next.next() : Json.NULL).toList();
  }
}
