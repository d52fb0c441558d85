package dev.forkline.bench.workload;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads a workload: its file, laid over the workload that it extends, under any overrides. */
public final class WorkloadFiles {
  public static final List<String> BUILT_IN =
      List.of(
          "triage",
          "triage-tls",
          "triage-advised",
          "triage-prepared",
          "remedy",
          "remedy-advised",
          "remedy-prepared",
          "agent",
          "agent-drafted",
          "unseen",
          "aftermath",
          "declare",
          "declare-advised",
          "chain",
          "rejoin",
          "incident",
          "incident-prepared",
          "outage",
          "brownout",
          "storm",
          "incident-moment",
          "storm-moment",
          "storm-fresh",
          "storm-prepared",
          "storm-wide",
          "public",
          "searches",
          "noise",
          "churn",
          "steady",
          "stalls",
          "small",
          "crowd",
          "overflow",
          "rush",
          "drops",
          "learning",
          "overhead");

  private static final YAMLMapper YAML =
      YAMLMapper.builder().enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION).build();

  private WorkloadFiles() {}

  public static Workload load(String nameOrFile) {
    return load(nameOrFile, Map.of());
  }

  /** Each override is a dotted path, such as {@code capacity.factor}, and a value in YAML. */
  public static Workload load(String nameOrFile, Map<String, String> overrides) {
    try {
      var tree = resolve(open(nameOrFile));
      tree.put("name", nameOrFile);
      for (var override : overrides.entrySet()) {
        merge(tree, nest(override.getKey(), YAML.readTree(override.getValue())));
      }
      OptIns.strip(tree);
      DecidingReads.separate(tree);
      return Documents.JSON.treeToValue(tree, Workload.class);
    } catch (JsonMappingException e) {
      throw new IllegalArgumentException(nameOrFile + ": " + describe(e), e);
    } catch (IOException e) {
      throw new IllegalArgumentException(nameOrFile + ": " + e.getMessage(), e);
    }
  }

  private static InputStream open(String nameOrFile) throws IOException {
    if (BUILT_IN.contains(nameOrFile)) {
      return builtIn(nameOrFile);
    }
    if (!Files.isRegularFile(Path.of(nameOrFile))) {
      throw new IOException("no such workload or file. Built in: " + String.join(", ", BUILT_IN));
    }
    return Files.newInputStream(Path.of(nameOrFile));
  }

  private static InputStream builtIn(String name) throws IOException {
    var text = WorkloadFiles.class.getResourceAsStream(name + ".yaml");
    if (text == null) {
      throw new IOException("it extends \"" + name + "\", which is not a built-in workload");
    }
    return text;
  }

  private static ObjectNode resolve(InputStream text) throws IOException {
    try (text) {
      if (!(YAML.readTree(text) instanceof ObjectNode tree)) {
        throw new IOException("a workload is a mapping of fields");
      }
      var parent = tree.remove("extends");
      return parent == null ? tree : merge(resolve(builtIn(parent.asText())), tree);
    }
  }

  private static ObjectNode merge(ObjectNode base, ObjectNode changes) {
    for (var change : changes.properties()) {
      if (base.get(change.getKey()) instanceof ObjectNode inner
          && change.getValue() instanceof ObjectNode innerChanges) {
        merge(inner, innerChanges);
      } else {
        base.set(change.getKey(), change.getValue());
      }
    }
    return base;
  }

  private static ObjectNode nest(String path, JsonNode value) {
    var parts = path.split("\\.", 2);
    return YAML.createObjectNode().set(parts[0], parts.length == 1 ? value : nest(parts[1], value));
  }

  private static String describe(JsonMappingException e) {
    var path =
        e.getPath().stream()
            .map(part -> part.getFieldName() == null ? "" + part.getIndex() : part.getFieldName())
            .collect(Collectors.joining("."));
    var problem =
        e.getCause() instanceof IllegalArgumentException refusal
            ? refusal.getMessage()
            : e.getOriginalMessage();
    return (path.isEmpty() ? "" : path + ": ") + problem;
  }
}
