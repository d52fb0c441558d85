package dev.forkline.runbook.layout;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.Wording;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Includes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds a runbook's steps in its source, where they are nested in groups and blocks. */
public final class WrittenSteps {
  /** The steps from {@code first} up to {@code end}. */
  public record Span(int first, int end) {}

  private static final List<String> NOT_INCLUDABLE =
      List.of("lock", "deadline", "on_failure", "on_doubt", "on_end");

  private final StepList top;
  private final List<Field> fields = new ArrayList<>();
  private final List<StepList> lists = new ArrayList<>();
  private final List<Span> groups = new ArrayList<>();
  private final List<Block> blocks = new ArrayList<>();

  public WrittenSteps(Field runbook) {
    top = StepList.ofRunbook(runbook, null, 0);
    Field steps = runbook.required("steps", "List what the runbook does.");
    if (!steps.node().isArray() || fitsLimits(runbook.node(), steps)) {
      addAll(steps, top);
    }
  }

  /** By {@code Step.index}, of a source that has been checked. */
  public static List<Field> of(Json runbook) {
    return new WrittenSteps(Field.root(runbook.tree(), "a runbook", new ArrayList<>())).fields;
  }

  /** It comes first, since a few lines can stand for millions of steps. */
  static boolean fitsLimits(JsonNode runbook, Field steps) {
    boolean hasBlocks = WrittenOutSize.hasBlocks(runbook);
    long count = WrittenOutSize.of(runbook, WrittenSteps::stepsIn);
    if (steps.node().isEmpty() || count > Limits.MAX_STEPS) {
      steps.reject(
          "a runbook has 1 to %d steps, but this one has %d%s."
              .formatted(Limits.MAX_STEPS, count, hasBlocks ? ", with its blocks written out" : ""),
          count == 0 ? "Add one." : "Split it, or use for_each.");
    } else if (hasBlocks
        && WrittenOutSize.of(runbook, it -> WrittenOutSize.isBlock(it) ? 1 : 0)
            > Limits.MAX_BLOCKS) {
      steps.reject(
          "written out, it has over " + Limits.MAX_BLOCKS + " includes and rounds.",
          "Nest them less deeply.");
    } else if (hasBlocks
        && WrittenOutSize.of(runbook, it -> Json.inOrder(it).size()) > Limits.MAX_DOCUMENT_BYTES) {
      steps.reject(
          "with its blocks written out, it is larger than the limit of "
              + Limits.MAX_DOCUMENT_BYTES
              + " bytes.",
          "Move long texts into their tools.");
    } else {
      return true;
    }
    return false;
  }

  private static long stepsIn(JsonNode entry) {
    return entry.has("together") ? entry.get("together").size() : entry.has("steps") ? 0 : 1;
  }

  private void addAll(Field steps, StepList list) {
    for (Field entry : steps.items()) {
      if (WrittenOutSize.isBlock(entry.node())) {
        addBlock(entry, list);
      } else if (entry.node().has("together")) {
        addGroup(entry, list);
      } else if (entry.node().has("steps")) {
        entry.reject("it has \"steps\", but no \"repeat\".", "Say how many rounds it may take.");
      } else {
        addStep(entry, list);
      }
    }
  }

  private void addStep(Field step, StepList list) {
    name(step, list, null);
    fields.add(step);
    lists.add(list);
    if (step.node().has("end") && !list.includedRunbooks().isEmpty()) {
      refuseToInclude(list.runbook, "an \"end\"");
    }
    if (list.outwards().anyMatch(StepList::isRound)) {
      step.forbid(
          "cannot be in a \"repeat\", whose rounds would share one write", "idempotency_key");
      step.forbid("cannot be in a \"repeat\", since its sender knows no round", "signal");
    }
  }

  private void name(Field entry, StepList list, @Nullable Block block) {
    Field id = entry.required("id", "Give the step an id.");
    id.matching(Names.STEP_ID);
    if (!list.add(id.node().asText(), new StepList.Named(fields.size(), block)) && id.present()) {
      id.reject("an earlier step already has this id.", "Rename one of them.");
    }
  }

  private void addGroup(Field entry, StepList in) {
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
      } else if (WrittenOutSize.isBlock(member.node())) {
        member.reject(
            "a member of a \"together\" must be a write.", "Move the block out of the group.");
      } else {
        addStep(member, in);
      }
    }
    groups.add(new Span(first, fields.size()));
  }

  private void addBlock(Field entry, StepList outer) {
    var block = new Block(entry, outer, fields.size());
    name(entry, outer, block);
    blocks.add(block);
    if (entry.node().has("on_error")) {
      entry
          .get("on_error")
          .reject("a block takes no \"on_error\".", "Give it to the steps inside.");
    } else {
      entry.object(block.repeats() ? Block.REPEAT_FIELDS : Block.INCLUDE_FIELDS);
    }
    entry.get("description").text();
    if (block.repeats()) {
      addRounds(block);
    } else {
      addIncluded(block);
    }
    block.end = fields.size();
  }

  private void addRounds(Block repeat) {
    Field count = repeat.field.get("repeat");
    Field steps = repeat.field.required("steps", "List what each round does.");
    int rounds = count.integer(1, Limits.MAX_STEPS, 1);
    if (repeat.outer.outwards().anyMatch(StepList::isRound)) {
      count.reject("a \"repeat\" cannot hold another.", "Use for_each for the inner one.");
    } else if (steps.expect(
        steps.node().isArray() && !steps.node().isEmpty(), "a list of steps", "Add one.")) {
      for (int round = 0; round < rounds && (round == 0 || fields.size() > repeat.first); round++) {
        repeat.lists.add(StepList.ofRound(repeat, round, fields.size()));
        addAll(steps, repeat.lists.getLast());
      }
    }
  }

  private void addIncluded(Block block) {
    Field named = block.field.get("include");
    String name = named.matching(Names.NAME);
    JsonNode source = block.outer.runbook.node().path(Includes.FIELD).path(named.node().asText());
    // Whoever joined the sources has said why one is missing.
    if (name == null || !source.isObject()) {
      return;
    }
    // Its mistakes are shown at the line that includes it.
    var runbook = new Field(source, named.at(), "runbook " + Wording.quote(name), named.mistakes());
    NOT_INCLUDABLE.stream()
        .filter(source::has)
        .forEach(field -> refuseToInclude(runbook, Wording.quote(field)));
    block.lists.add(StepList.ofRunbook(runbook, block, fields.size()));
    addAll(runbook.get("steps"), block.lists.getFirst());
  }

  private static void refuseToInclude(Field runbook, String what) {
    runbook.reject(
        runbook.label()
            + " cannot be included, since it has "
            + what
            + ", which is for a whole workflow.",
        "Move that to the runbook that includes it.");
  }

  public StepList top() {
    return top;
  }

  public List<Field> fields() {
    return fields;
  }

  public StepList listOf(int step) {
    return lists.get(step);
  }

  public List<Span> groups() {
    return groups;
  }

  /** In the order in which they begin. */
  public List<Block> blocks() {
    return blocks;
  }
}
