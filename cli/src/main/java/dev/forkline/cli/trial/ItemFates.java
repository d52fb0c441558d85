package dev.forkline.cli.trial;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Works out what became of each item of a {@code for_each} write that did not complete. Without
 * {@code on_item_error}, only the step's error tells a failed or doubted item from an empty reply.
 */
final class ItemFates {
  private static final Pattern COUNT = Pattern.compile("^after \\d+ of \\w+ items: ");
  private static final String NAMING =
      "items? \\[?([\\d, ]+?)]? (?:are )?(failed|stopped|in doubt)(?:, the first because)?: ";
  private static final Pattern CAUSE = Pattern.compile(NAMING + "(.*)", Pattern.DOTALL);
  private static final Pattern BETWEEN_CAUSES = Pattern.compile("; (?=" + NAMING + ")");

  private final JsonNode step;
  private final SortedMap<Integer, JsonNode> rows = new TreeMap<>();

  private ItemFates(JsonNode step) {
    this.step = step;
  }

  /** A row for each item that had its turn, as {@code on_item_error: continue} would give. */
  static List<JsonNode> rows(JsonNode step, boolean atOnce) {
    var fates = new ItemFates(step);
    for (int index = 0; index < step.path("output").size(); index++) {
      fates.put(index, "completed").set("output", step.path("output").get(index));
    }
    if (step.path("status").asText().equals("failed")) {
      fates.readError(atOnce);
    } else {
      fates.findDoubt();
    }
    return List.copyOf(fates.rows.values());
  }

  private void readError(boolean atOnce) {
    String causes = COUNT.matcher(step.path("error").asText()).replaceFirst("");
    List<String> each = BETWEEN_CAUSES.splitAsStream(causes).toList();
    if (!atOnce) {
      put(step.path("output").size(), "failed").put("error", each.getFirst());
    }
    for (String text : each.subList(atOnce ? 0 : 1, each.size())) {
      Matcher cause = CAUSE.matcher(text);
      if (!cause.matches()) {
        throw unknown("what became of each item");
      }
      String status = cause.group(2).equals("in doubt") ? "in_doubt" : "failed";
      for (String index : cause.group(1).split(", ", -1)) {
        put(Integer.parseInt(index), status).put("error", cause.group(3));
      }
    }
  }

  private void findDoubt() {
    List<JsonNode> empty =
        rows.values().stream().filter(row -> row.path("output").isNull()).toList();
    if (empty.size() != 1) {
      throw unknown("which of the items with no output were in doubt");
    }
    put(empty.getFirst().path("index").asInt(), "in_doubt");
  }

  private IllegalArgumentException unknown(String what) {
    return new IllegalArgumentException(
        "Step %s cannot be recorded, since the cluster does not keep %s. Write this test by hand."
            .formatted(step.path("id"), what));
  }

  private ObjectNode put(int index, String status) {
    ObjectNode row =
        JsonNodeFactory.instance.objectNode().put("index", index).put("status", status);
    rows.put(index, row);
    return row;
  }
}
