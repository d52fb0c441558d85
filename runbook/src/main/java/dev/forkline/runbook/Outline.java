package dev.forkline.runbook;

import static java.util.Objects.requireNonNull;

import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of a runbook may refer to, and, once they are all read, what they use of each
 * step.
 */
final class Outline {
  private static final List<String> WORKFLOW_MEMBERS = List.of("id", "started_at");
  private static final List<String> FAILURE_MEMBERS = List.of("step", "reason");

  private final List<String> ids;
  private final BitSet withRows = new BitSet();
  private final BitSet members = new BitSet();
  private final BitSet laterMembers = new BitSet();
  private final Map<String, Integer> indexes = new HashMap<>();
  private final Inputs inputs;
  private final KnownTools catalog;
  private final Set<String> toolsUsed = new TreeSet<>();
  private final @Nullable Usage[] usages;
  private final NeededParts needed = new NeededParts();
  private boolean readsWorkflow;

  Outline(WrittenSteps written, Inputs inputs, KnownTools catalog) {
    List<Field> steps = written.fields();
    for (WrittenSteps.Span group : written.groups()) {
      members.set(group.first(), group.end());
      laterMembers.set(Math.min(group.first() + 1, group.end()), group.end());
    }
    this.inputs = inputs;
    this.catalog = catalog;
    ids = steps.stream().map(step -> step.node().path("id").asText()).toList();
    usages = new @Nullable Usage[ids.size()];
    for (int i = 0; i < ids.size(); i++) {
      Field id = steps.get(i).required("id", "Give the step an id.");
      id.matching(Names.STEP_ID);
      withRows.set(i, steps.get(i).node().path("on_item_error").asText().equals("continue"));
      if (indexes.putIfAbsent(ids.get(i), i) != null && id.present()) {
        id.reject("an earlier step already has this id.", "Rename one of them.");
      }
    }
  }

  List<String> ids() {
    return ids;
  }

  int indexOf(String id) {
    return indexes.getOrDefault(id, -1);
  }

  /** Whether a step's output is a {@link ItemRows}'s. */
  boolean hasRows(int step) {
    return withRows.get(step);
  }

  /** Whether a step is in a {@code together}. */
  boolean isMember(int step) {
    return members.get(step);
  }

  /** How many steps can be read from a place. A member reads only those before its group. */
  int readableFrom(int position) {
    return laterMembers.previousClearBit(position);
  }

  Set<String> toolsUsed() {
    return Collections.unmodifiableSet(toolsUsed);
  }

  /** Whether any field that has been read so far reads {@code workflow}. */
  boolean readsWorkflow() {
    return readsWorkflow;
  }

  @Nullable Usage usage(int step) {
    return usages[step];
  }

  NeededParts needed() {
    return needed;
  }

  /** Reads a tool's name, and checks that there is such a tool. */
  String tool(Field field) {
    String name = field.matching(Names.NAME);
    if (name == null) {
      return "";
    }
    if (catalog.complete() && !catalog.names().contains(name)) {
      field.reject(
          "unknown tool " + Wording.quote(name) + ".",
          Wording.fix(name, catalog.names(), "Define that tool first."));
    }
    toolsUsed.add(name);
    return name;
  }

  /** Null if it is not known. */
  @Nullable ToolEffect effectOf(String tool) {
    return catalog.effects().get(tool);
  }

  /**
   * A reader for expressions that stand before step {@code position}. It adds the steps that they
   * read to {@code reads}.
   */
  TemplateReader reader(int position, BitSet reads, Variable... extra) {
    TemplateReader reader = newReader(position, reads, extra);
    needed.watch(reader, null);
    return reader;
  }

  /** The same, for those that are evaluated for each item of {@code list}. */
  TemplateReader itemReader(int position, BitSet reads, Template list) {
    TemplateReader reader = newReader(position, reads, Variable.ITEM, Variable.INDEX);
    needed.watch(reader, list);
    return reader;
  }

  private TemplateReader newReader(int position, BitSet reads, Variable... extra) {
    List<Variable> allowed =
        Stream.concat(
                Stream.of(Variable.INPUT, Variable.STEPS, Variable.WORKFLOW), Stream.of(extra))
            .toList();
    return new TemplateReader(
        allowed,
        (access, field) -> {
          switch (access.variable()) {
            case STEPS -> readStep(access, field, position, reads);
            case INPUT -> checkInput(access.member(), field);
            case WORKFLOW -> {
              checkMember(access, field, WORKFLOW_MEMBERS);
              readsWorkflow = true;
            }
            case FAILURE -> checkMember(access, field, FAILURE_MEMBERS);
            default -> {}
          }
        });
  }

  private void readStep(AccessPath access, Field field, int position, BitSet reads) {
    String id = access.member();
    if (id == null) {
      reads.set(0, readableFrom(position));
      Arrays.fill(usages, 0, readableFrom(position), Usage.whole());
      return;
    }
    int step = indexOf(id);
    String what = field.label() + " reads step " + Wording.quote(id);
    if (step < 0) {
      String hint =
          ids.stream().anyMatch(each -> each.contains("-"))
              ? "An id cannot hold a dash."
              : "Add that step, or change the name.";
      field.reject(
          what + ", but no earlier step has that id.",
          Wording.fix(id, ids.subList(0, position), hint));
    } else if (step == position) {
      field.reject(
          what + ", which is this step itself.",
          "Read an earlier step. In \"until\", its own reply is output.");
    } else if (readableFrom(step) == readableFrom(position)) {
      field.reject(what + ", which leaves together with it.", "Move one of them out of the group.");
    } else if (step > position) {
      field.reject(what + ", which comes later.", "Move that step above this one.");
    } else {
      reads.set(step);
      Usage more = requireNonNull(access.usage().part(id));
      Usage known = usages[step];
      usages[step] = known == null ? more : known.and(more);
    }
  }

  private void checkInput(@Nullable String name, Field field) {
    if (name != null && !inputs.names().isEmpty() && !inputs.names().contains(name)) {
      field.reject(
          field.label() + " reads input " + Wording.quote(name) + ", which is not declared.",
          inputs.fixFor(name));
    }
  }

  private static void checkMember(AccessPath access, Field field, List<String> members) {
    String member = access.member();
    if (member != null && !members.contains(member)) {
      field.reject(
          access.variable().word() + " has no " + Wording.quote(member) + ".",
          Wording.fix(member, members, "It has " + String.join(" and ", members) + "."));
    }
  }
}
