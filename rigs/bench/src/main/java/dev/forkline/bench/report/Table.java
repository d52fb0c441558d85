package dev.forkline.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Text in columns: the first aligned left, the others right. */
public final class Table {
  private final List<List<String>> rows = new ArrayList<>();

  @SuppressWarnings("AnnotateFormatMethod") // Rows pass their patterns as variables.
  public static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values).replaceAll("NaN|Infinity", "-");
  }

  public void add(String label, List<String> cells) {
    var row = new ArrayList<>(List.of(label));
    row.addAll(cells);
    rows.add(row);
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    for (var row : rows) {
      for (int column = 0; column < row.size(); column++) {
        var padding = " ".repeat(width(column) - row.get(column).length());
        text.append(column == 0 ? row.get(column) + padding : "   " + padding + row.get(column));
      }
      text.append('\n');
    }
    return text.toString();
  }

  private int width(int column) {
    return rows.stream()
        .mapToInt(row -> column < row.size() ? row.get(column).length() : 0)
        .max()
        .orElse(0);
  }
}
