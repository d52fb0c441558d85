package dev.forkline.runbook.scope;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.Wording;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.TemplateReader;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.RoundLists;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.layout.Block;
import dev.forkline.runbook.layout.Inputs;
import dev.forkline.runbook.layout.StepList;
import dev.forkline.runbook.layout.WrittenSteps;
import dev.forkline.runbook.tool.KnownTools;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of a runbook may refer to, and, once they are all read, what they use of each
 * step.
 */
public final class Outline {
  private static final List<String> WORKFLOW_MEMBERS = List.of("id", "started_at", "url");
  private static final List<String> ENDED_MEMBERS = List.of("id", "started_at", "url", "status");
  private static final List<String> FAILURE_MEMBERS = List.of("step", "reason");

  private final List<String> ids;
  private final BitSet withRows = new BitSet();
  private final BitSet conditional = new BitSet();
  private final BitSet members = new BitSet();
  private final BitSet laterMembers = new BitSet();
  private final Map<String, Integer> indexes = new HashMap<>();
  private final Inputs inputs;
  private final boolean hasBlocks;

  /** By step, and then that of the output and the notices. */
  private final @Nullable Standpoint[] standpoints;

  private final Map<Block, Formula> blockValues = new HashMap<>();
  private final Map<Inputs, Usage> inputsRead = new HashMap<>();
  private final Selection.Effort effort = new Selection.Effort();

  /** Those whose reads are among the usages. */
  private final Set<Formula> counted = new HashSet<>();

  /** Rounds, and the uses of one included runbook, share their compiled expressions. */
  private final Map<RoundLists, Map<String, Expression>> compiled = new HashMap<>();

  private final KnownTools catalog;
  private final Set<String> toolsUsed = new TreeSet<>();
  private final @Nullable Usage[] usages;
  private final SelectedPaths selected = new SelectedPaths();
  private final SelectedPaths selectedAtEnd = new SelectedPaths();
  private final BitSet readAtEnd = new BitSet();
  private List<String> workflowMembers = WORKFLOW_MEMBERS;
  private boolean readsUrl;

  public Outline(WrittenSteps written, KnownTools catalog) {
    List<Field> steps = written.fields();
    for (WrittenSteps.Span group : written.groups()) {
      members.set(group.first(), group.end());
      laterMembers.set(Math.min(group.first() + 1, group.end()), group.end());
    }
    inputs = written.top().inputs;
    hasBlocks = !written.blocks().isEmpty();
    standpoints = new @Nullable Standpoint[steps.size() + 1];
    this.catalog = catalog;
    ids =
        IntStream.range(0, steps.size())
            .mapToObj(i -> written.listOf(i).fullId(steps.get(i).node().path("id").asText()))
            .toList();
    usages = new @Nullable Usage[ids.size()];
    for (int i = 0; i < ids.size(); i++) {
      indexes.putIfAbsent(ids.get(i).intern(), i);
      conditional.set(i, steps.get(i).node().has("if"));
      withRows.set(i, steps.get(i).node().path("on_item_error").asText().equals("continue"));
    }
  }

  public List<String> ids() {
    return ids;
  }

  Inputs inputs() {
    return inputs;
  }

  public boolean hasBlocks() {
    return hasBlocks;
  }

  /** A place just before a step. */
  Standpoint standpoint(int step, StepList list, Standpoint.Setting setting) {
    return new Standpoint(list, setting, readableFrom(step), this);
  }

  /** Says where a step stands, before it is read. */
  void place(int step, StepList list, Standpoint.Setting setting) {
    standpoints[step] = standpoint(step, list, setting);
  }

  public Standpoint standpointOf(int step) {
    return requireNonNull(standpoints[step]);
  }

  void define(Block block, Formula value) {
    blockValues.put(block, value);
  }

  /** Null until all of it has been read. */
  @Nullable Formula valueOf(Block block) {
    return blockValues.get(block);
  }

  public int indexOf(String id) {
    return indexes.getOrDefault(id, -1);
  }

  /** Whether a step's output is a {@code ItemRows}'s. */
  boolean hasRows(int step) {
    return withRows.get(step);
  }

  /** Whether only this guard can keep a step from running, so that its output tells of that. */
  boolean alwaysRunsUnder(RoundGuard round, int step) {
    return !conditional.get(step) && round.equals(standpointOf(step).setting.guard());
  }

  /** Whether a step is in a {@code together}. */
  public boolean isMember(int step) {
    return members.get(step);
  }

  /** How many steps can be read from a place. A member reads only those before its group. */
  int readableFrom(int position) {
    return laterMembers.previousClearBit(position);
  }

  public Set<String> toolsUsed() {
    return Collections.unmodifiableSet(toolsUsed);
  }

  /** Whether any field that has been read so far names {@code workflow.url}. */
  public boolean readsUrl() {
    return readsUrl;
  }

  public @Nullable Usage usage(int step) {
    return usages[step];
  }

  /** What the runbook that has these inputs reads of them. */
  public Usage usageOf(Inputs declared) {
    return inputsRead.getOrDefault(declared, Usage.kind());
  }

  public SelectedPaths selected() {
    return selected;
  }

  public SelectedPaths selectedAtEnd() {
    return selectedAtEnd;
  }

  /** Whether {@code on_end} reads this step. */
  public boolean isReadAtEnd(int step) {
    return readAtEnd.get(step);
  }

  /** Reads a tool's name, and checks that there is such a tool. */
  public String tool(Field field) {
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
  public @Nullable ToolEffect effectOf(String tool) {
    return catalog.effects().get(tool);
  }

  /**
   * A reader for expressions that stand before step {@code position}. It adds the steps that they
   * read to {@code reads}.
   */
  public TemplateReader reader(int position, BitSet reads, Variable... extra) {
    return newReader(standpointOf(position), position, reads, null, extra);
  }

  /** For a block's own expressions. */
  TemplateReader reader(Standpoint place) {
    return newReader(place, -1, new BitSet(), null);
  }

  /** The same, for those that are evaluated for each item of {@code list}. */
  public TemplateReader itemReader(int position, BitSet reads, Template list, Variable... extra) {
    Variable[] own =
        Stream.concat(Stream.of(Variable.ITEM, Variable.INDEX), Stream.of(extra))
            .toArray(Variable[]::new);
    return newReader(standpointOf(position), position, reads, list, own);
  }

  /** A reader for expressions that see only the input. */
  public TemplateReader inputReader() {
    return new TemplateReader(
        List.of(Variable.INPUT), (access, field) -> checkInput(inputs, access.member(), field));
  }

  /** For {@code on_end}, which alone sees the status, and so must be read last. */
  public TemplateReader endReader() {
    workflowMembers = ENDED_MEMBERS;
    TemplateReader reader = reader(ids.size(), readAtEnd, Variable.FAILURE);
    selectedAtEnd.watch(reader, null, standpointOf(ids.size()));
    return reader;
  }

  /** {@code self} is the step whose expressions it reads, or -1. */
  private TemplateReader newReader(
      Standpoint place, int self, BitSet reads, @Nullable Template list, Variable... extra) {
    List<Variable> allowed =
        Stream.of(
                List.of(Variable.INPUT, Variable.STEPS, Variable.WORKFLOW),
                List.of(extra),
                place.list.isRound()
                    ? List.of(Variable.INDEX, Variable.ROUNDS)
                    : List.<Variable>of())
            .flatMap(List::stream)
            .distinct()
            .toList();
    var reader =
        new TemplateReader(
            allowed,
            compiler(place.list.roundLists(list != null)),
            (access, field) -> {
              switch (access.variable()) {
                case STEPS -> checkStep(access.member(), field, place, self);
                case INPUT -> {
                  checkInput(place.list.inputs, access.member(), field);
                  inputsRead.merge(place.list.inputs, access.usage(), Usage::and);
                }
                case WORKFLOW -> {
                  checkMember(access, field, workflowMembers);
                  readsUrl |= "url".equals(access.member());
                }
                case FAILURE -> checkMember(access, field, FAILURE_MEMBERS);
                default -> {}
              }
              count(access, place, reads);
            });
    selected.watch(reader, list, place);
    return reader;
  }

  private Function<String, Expression> compiler(RoundLists lists) {
    Map<String, Expression> known = compiled.computeIfAbsent(lists, _ -> new HashMap<>());
    return source -> known.computeIfAbsent(source, _ -> Expression.compile(source, lists));
  }

  /** Without blocks no formula is kept, and a path is followed in the scope itself. */
  private void count(AccessPath access, Standpoint place, BitSet reads) {
    Formula read =
        hasBlocks
            ? place.resolve(access, effort)
            : place.select(access.variable(), new Selection(access, effort));
    if (read == null) {
      return;
    }
    reads.or(read.reads);
    for (Formula each : read.closure(it -> !hasBlocks || counted.add(it) ? it.parts : List.of())) {
      if (each instanceof Formula.StepOutput output) {
        Usage known = usages[output.step];
        usages[output.step] = known == null ? output.read.usage() : known.and(output.read.usage());
      }
    }
  }

  private void checkStep(@Nullable String id, Field field, Standpoint place, int self) {
    StepList.Named named = id == null ? null : place.list.find(id);
    // A runbook with no steps has been refused for its size, which is all that needs saying.
    if (id == null || ids.isEmpty() || (named != null && place.canRead(named))) {
      return;
    }
    String what = field.label() + " reads step " + Wording.quote(id);
    if (named == null) {
      Map<String, StepList.Named> visible = place.list.visible();
      String hint =
          visible.keySet().stream().anyMatch(each -> each.contains("-"))
              ? "An id cannot hold a dash."
              : "Add that step, or change the name.";
      field.reject(
          what + ", but no earlier step has that id.",
          Wording.fix(id, Maps.filterValues(visible, place::canRead).keySet(), hint));
    } else if (named.block() != null && named.block().equals(place.list.owner)) {
      field.reject(what + ", which it is inside of.", "Read the earlier rounds as rounds.");
    } else if (named.block() == null && named.first() == self) {
      field.reject(
          what + ", which is this step itself.",
          "Read an earlier step. In \"until\" and \"undo\", its own reply is output.");
    } else if (self >= 0 && readableFrom(named.first()) == place.position) {
      field.reject(what + ", which leaves together with it.", "Move one of them out of the group.");
    } else if (self < 0 && place.list.isRound() && place.position == place.list.first) {
      field.reject(
          what + ", which comes later.", "Read the last round's as rounds[index - 1]." + id + ".");
    } else {
      field.reject(what + ", which comes later.", "Move that step above this one.");
    }
  }

  private static void checkInput(Inputs inputs, @Nullable String name, Field field) {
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
          Wording.fix(
              member,
              members,
              "It has " + String.join(members.size() > 2 ? ", " : " and ", members) + "."));
    }
  }
}
