package dev.forkline.bench.neighbour;

import dev.forkline.bench.report.Table;
import java.util.List;

/** One line of the verdict. */
record Goal(String what, double value, String bound, double limit, boolean met) {
  static Goal atMost(String what, double value, double limit) {
    return new Goal(what, value, "at most", limit, value <= limit);
  }

  static Goal none(String what, long count) {
    return atMost(what, (double) count, 0);
  }

  static Table table(List<Goal> goals) {
    var table = new Table();
    for (Goal goal : goals) {
      var limit = goal.bound + " " + number(goal.limit);
      table.add(goal.what, List.of(number(goal.value), limit, goal.met ? "ok" : "MISSED"));
    }
    return table;
  }

  static String number(double value) {
    return Table.format(value == Math.rint(value) ? "%,.0f" : "%,.2f", value);
  }

  static Goal atLeast(String what, double value, double limit) {
    return new Goal(what, value, "at least", limit, value >= limit);
  }
}
