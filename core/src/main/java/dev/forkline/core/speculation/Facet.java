package dev.forkline.core.speculation;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.core.predictor.Topic;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.Masks;
import dev.forkline.runbook.json.TreeSize;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.model.MarkedValues;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.scope.Use;
import java.util.List;
import java.util.Set;

/**
 * What one later step asks of one output: the unit that is guessed. Each facet is guessed by
 * itself, so a field that one step needs and nobody can guess spoils nothing for the others.
 */
final class Facet {
  static final Facet[] NONE = {};

  private static final int MAX_MEANING_SIZE = 4_096;

  /** Its place among its runbook's facets. */
  final int id;

  final int step;

  /** Its place among its step's facets. */
  final int rank;

  /** Its name as a clue to later outputs. */
  final String name;

  private final Topic topic;
  private final List<Use> uses;
  final Usage usage;

  Facet(int id, int rank, String namespace, String runbook, Step step, List<Use> uses) {
    this.id = id;
    this.rank = rank;
    this.step = step.index();
    this.uses = uses;
    topic = new Topic(namespace, runbook, step.id(), textOf(uses));
    name = "steps." + step.id() + "#" + Integer.toHexString(topic.uses().hashCode());
    usage = uses.stream().map(Use::usage).reduce(Usage::and).orElseThrow();
  }

  /** Where its step's values come from these pools. What came from others is another topic. */
  Topic topicIn(Set<String> pools) {
    String uses = "in " + String.join(", ", pools) + ": " + topic.uses();
    return pools.isEmpty()
        ? topic
        : new Topic(topic.namespace(), topic.runbook(), topic.step(), uses);
  }

  static String textOf(List<Use> uses) {
    return uses.stream().map(Use::text).collect(joining("; "));
  }

  /** What an output leads to: the answer of its one use, or a list with that of each. */
  JsonNode meaning(Scope scope, JsonNode view) {
    if (uses.size() == 1) {
      return answer(uses.getFirst(), scope, view);
    }
    var answers = JsonNodeFactory.instance.arrayNode(uses.size());
    uses.forEach(use -> answers.add(answer(use, scope, view)));
    return answers;
  }

  boolean isAnsweredBy(Scope scope, JsonNode view) {
    return uses.stream().noneMatch(use -> use.answer(scope, view).isMissingNode());
  }

  private static JsonNode answer(Use use, Scope scope, JsonNode view) {
    JsonNode answer = use.answer(scope, view);
    if (!TreeSize.isWithin(answer, MAX_MEANING_SIZE)) {
      return LongNode.valueOf(Long.MIN_VALUE + answer.hashCode()); // It is kept, and only compared.
    }
    return answer.isMissingNode() ? NullNode.getInstance() : answer;
  }

  /** How a meaning of this facet stands to one of another facet of the same step. */
  FacetValues.Relation compare(JsonNode meaning, Facet other, JsonNode otherMeaning) {
    var relation = FacetValues.Relation.UNRELATED;
    for (int i = 0; i < uses.size(); i++) {
      for (int j = 0; j < other.uses.size(); j++) {
        if (uses.get(i).text().equals(other.uses.get(j).text())) {
          if (!part(meaning, i).equals(other.part(otherMeaning, j))) {
            return FacetValues.Relation.CONTRARY;
          }
          relation = FacetValues.Relation.AGREEING;
        }
      }
    }
    return relation;
  }

  private JsonNode part(JsonNode meaning, int use) {
    return uses.size() == 1 ? meaning : meaning.get(use);
  }

  /** The parts of a view that this facet reads. Masked ones go, lest they be guessed as true. */
  JsonNode cut(JsonNode view) {
    LazyView lazy = LazyView.in(view);
    if (lazy == null && Masks.find(view) == null) {
      return usage.cut(view);
    }
    byte[] text = lazy != null ? lazy.text() : Json.inOrder(view).bytes();
    return Masks.omit(usage.read(text));
  }

  /** Whether it stays clear of all that tools mark as never to be guessed. */
  boolean mayBeGuessed(Step source, MarkedValues marked) {
    return !marked.areIn(source, usage);
  }
}
