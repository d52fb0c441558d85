package dev.forkline.runbook;

import java.util.ArrayList;
import java.util.List;

/** Finds a runbook's steps in its source, where the members of a {@code together} are nested. */
public final class WrittenSteps {
  /** The steps from {@code first} up to {@code end}. */
  record Span(int first, int end) {}

  private final List<Field> fields = new ArrayList<>();
  private final List<Span> groups = new ArrayList<>();

  WrittenSteps(Field steps) {
    for (Field entry : steps.items()) {
      if (entry.node().has("together")) {
        addGroup(entry);
      } else {
        fields.add(entry);
      }
    }
    int count = fields.size();
    if (steps.node().isArray() && (steps.node().isEmpty() || count > Limits.MAX_STEPS)) {
      steps.reject(
          "a runbook has 1 to " + Limits.MAX_STEPS + " steps, but this one has " + count + ".",
          count == 0 ? "Add one." : "Split it, or use for_each.");
      fields.clear();
      groups.clear();
    }
  }

  /** By {@link Step#index}, of a source that has been checked. */
  public static List<Field> of(Json runbook) {
    return new WrittenSteps(Field.root(runbook.tree(), "a runbook", new ArrayList<>()).get("steps"))
        .fields;
  }

  private void addGroup(Field entry) {
    entry
        .members()
        .forEach(
            (key, other) -> {
              if (!key.equals("together")) {
                other.reject(
                    "a \"together\" has no other field.",
                    "Move " + other.label() + " to its members.");
              }
            });
    Field list = entry.get("together");
    List<Field> members = list.items();
    if (list.node().isArray()
        && (members.isEmpty() || members.size() > Limits.MAX_WRITES_AT_ONCE)) {
      list.reject(
          "a \"together\" has 1 to %d members, but this one has %d."
              .formatted(Limits.MAX_WRITES_AT_ONCE, members.size()),
          members.isEmpty() ? "Add one." : "Split it.");
    }
    int first = fields.size();
    for (Field member : members) {
      if (member.node().has("together")) {
        member.reject("a \"together\" cannot hold another.", "List all the members in one.");
      } else {
        fields.add(member);
      }
    }
    groups.add(new Span(first, fields.size()));
  }

  List<Field> fields() {
    return fields;
  }

  List<Span> groups() {
    return groups;
  }
}
