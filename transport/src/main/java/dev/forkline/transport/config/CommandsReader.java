package dev.forkline.transport.config;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Names;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Reads a config's {@code commands}.
 *
 * @param mistakes gets a field's name, and what is wrong with it
 */
record CommandsReader(Path directory, BiConsumer<String, String> mistakes) {
  private static final int USUAL_AT_ONCE = 16;
  private static final int MAX_AT_ONCE = 256;

  Map<String, CommandConfig> read(JsonNode all) {
    check(all.isObject() || all.isMissingNode(), "commands", "must give each command by its name");
    var commands = new TreeMap<String, CommandConfig>();
    all.forEachEntry(
        (name, command) -> {
          String at = "commands." + name;
          check(Names.NAME.matcher(name).matches(), at, "must be named in the form " + Names.NAME);
          commands.put(name, command(at, command));
        });
    return commands;
  }

  private CommandConfig command(String at, JsonNode command) {
    boolean mcp = command.has("mcp");
    List<String> fields =
        List.of("effect", mcp ? "mcp" : "run", mcp ? "tools" : "failed", "env", "at_once");
    command.forEachEntry(
        (name, _) ->
            check(
                fields.contains(name),
                at + "." + name,
                "is not one of this command's fields, " + fields));
    String effect = command.path("effect").asText();
    check(
        effect.matches("read|write"),
        at + ".effect",
        "must be write, or read if it is harmless with any arguments");
    String program = mcp ? "mcp" : "run";
    return new CommandConfig(
        !effect.equals("read"),
        texts(
            at + "." + program,
            command.path(program),
            "must list a program and its arguments, each as text"),
        directory,
        exitCodes(at + ".failed", command.path("failed")),
        mcp
            ? Set.copyOf(
                texts(
                    at + ".tools",
                    command.path("tools"),
                    "must list the server's tools that may be called"))
            : null,
        environment(at + ".env", command.path("env")),
        atOnce(at + ".at_once", command.path("at_once")));
  }

  private List<String> texts(String at, JsonNode list, String rule) {
    check(
        list.isArray() && !list.isEmpty() && list.valueStream().allMatch(JsonNode::isTextual),
        at,
        rule);
    return list.valueStream().map(JsonNode::asText).toList();
  }

  private Set<Integer> exitCodes(String at, JsonNode list) {
    boolean fit =
        list.valueStream().allMatch(code -> isBetween(code, 1, 128) || isBetween(code, 193, 255));
    check(
        list.isMissingNode() || (list.isArray() && fit),
        at,
        "must list exit codes from 1 to 255, but for 129 to 192, which also stand for signals");
    return list.valueStream().map(JsonNode::asInt).collect(Collectors.toSet());
  }

  private Map<String, String> environment(String at, JsonNode given) {
    check(given.isObject() || given.isMissingNode(), at, "must give each variable by its name");
    var variables = new TreeMap<String, String>();
    given.forEachEntry(
        (name, value) -> {
          check(name.matches("(?!FORKLINE_)\\w+"), at, "cannot set " + name);
          check(value.isTextual(), at + "." + name, "must be text. Put it in quotes");
          variables.put(name, value.asText());
        });
    return variables;
  }

  private int atOnce(String at, JsonNode count) {
    check(
        count.isMissingNode() || isBetween(count, 1, MAX_AT_ONCE),
        at,
        "must be a whole number from 1 to " + MAX_AT_ONCE);
    return count.asInt(USUAL_AT_ONCE);
  }

  private static boolean isBetween(JsonNode given, int least, int most) {
    JsonNode number = Variables.asLiteral(given);
    return number.isIntegralNumber() && number.asDouble() >= least && number.asDouble() <= most;
  }

  private void check(boolean holds, String at, String rule) {
    if (!holds) {
      mistakes.accept(at, rule);
    }
  }
}
