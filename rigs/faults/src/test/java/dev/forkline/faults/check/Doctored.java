package dev.forkline.faults.check;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Entry;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A dozen workflows from real runs that broke no rule, to be falsified by a test. */
final class Doctored {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final List<ObjectNode> lines = new ArrayList<>();

  Doctored() {
    this("sound-record");
  }

  Doctored(String record) {
    include(record);
  }

  void include(String record) {
    for (Entry entry : Recorder.read(Path.of("src/test/resources", record + ".jsonl.gz"))) {
      lines.add((ObjectNode) Json.parse(MAPPER.valueToTree(entry).toString()));
    }
  }

  Stream<ObjectNode> calls() {
    return lines.stream().filter(line -> line.has("replied"));
  }

  Stream<ObjectNode> calls(String step) {
    return lines.stream().filter(line -> line.path("step").asText().equals(step));
  }

  Stream<ObjectNode> notices() {
    return lines.stream().filter(line -> line.path("tool").asText().equals("notice"));
  }

  Stream<ObjectNode> answers(Ask ask) {
    return lines.stream()
        .filter(
            line ->
                line.path("ask").asText().equals(ask.name()) && line.path("status").asInt() != 0);
  }

  /** A step's entry, in every answer that shows it. */
  Stream<ObjectNode> entries(String step) {
    return lines.stream()
        .flatMap(line -> line.path("body").path("steps").valueStream())
        .filter(entry -> entry.path("id").asText().equals(step))
        .map(ObjectNode.class::cast);
  }

  /** Every answer that is a workflow's state. */
  Stream<ObjectNode> states() {
    return lines.stream()
        .map(line -> line.path("body"))
        .filter(body -> body.has("steps"))
        .map(ObjectNode.class::cast);
  }

  void remove(Stream<ObjectNode> unwanted) {
    lines.removeAll(unwanted.toList());
  }

  void copy(Stream<ObjectNode> originals, Consumer<ObjectNode> change) {
    List<ObjectNode> copies = originals.map(ObjectNode::deepCopy).toList();
    copies.forEach(change);
    lines.addAll(copies);
  }

  void add(Entry entry) {
    lines.add(MAPPER.valueToTree(entry));
  }

  Verdict verdict() {
    var entries = lines.stream().map(line -> MAPPER.convertValue(line, Entry.class)).toList();
    var checker = new Checker(entries);
    checker.checkCohort(entries);
    return checker.verdict();
  }
}
