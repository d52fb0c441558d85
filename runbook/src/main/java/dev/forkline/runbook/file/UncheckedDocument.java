package dev.forkline.runbook.file;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.KeyOrder;
import dev.forkline.runbook.document.Mistake;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One document of a file, before it is known to be sound. */
record UncheckedDocument(String file, Tree tree) {
  Document.@Nullable Kind kind() {
    return Stream.of(Document.Kind.values())
        .filter(kind -> kind.word().equals(text("kind")))
        .findAny()
        .orElse(null);
  }

  String text(String field) {
    return tree.root().path(field).asText();
  }

  /** A top-level {@code x-} key only holds anchors, which have been expanded by now. */
  void dropExtensions() {
    if (tree.root() instanceof ObjectNode object) {
      object.properties().removeIf(member -> member.getKey().startsWith("x-"));
    }
  }

  /** What was wrong in how it was written. */
  List<Problem> slips() {
    return tree.slips().stream()
        .map(slip -> problem(slip.at(), slip.line(), slip.cause(), slip.fix()))
        .toList();
  }

  Problem problem(Mistake mistake) {
    return problem(mistake.at(), tree.lineOf(mistake.at()), mistake.cause(), mistake.fix());
  }

  Problem problem(String pointer, String cause, String fix) {
    return problem(new Mistake(JsonPointer.compile(pointer), cause, fix));
  }

  private Problem problem(JsonPointer at, int line, String cause, String fix) {
    JsonNode step = MissingNode.getInstance();
    JsonNode holder = tree.root();
    for (JsonPointer rest = at;
        (rest.matchesProperty("steps") || rest.matchesProperty("together"))
            && !rest.tail().matches();
        rest = rest.tail().tail()) {
      step = holder.path(rest.getMatchingProperty()).path(rest.tail().getMatchingIndex());
      holder = step;
    }
    JsonNode id = step.path("id");
    return new Problem(
        file, line, at.toString(), id.isTextual() ? id.textValue() : null, cause, fix);
  }

  /** Its text as it is stored, or null with one more problem if it is too large or deep. */
  @Nullable Json source(int maxBytes, List<Problem> problems) {
    try {
      return KeyOrder.ofDefinition(tree.root(), maxBytes);
    } catch (IllegalArgumentException e) {
      problems.add(problem("", "this document is " + e.getMessage() + ".", "Make it smaller."));
      return null;
    }
  }
}
