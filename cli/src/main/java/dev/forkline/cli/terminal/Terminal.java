package dev.forkline.cli.terminal;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command's output, as a mixin. A tool's reply cannot move the cursor or forge a line in it. */
@Command
public final class Terminal {
  /** Control characters, line breaks, halves of characters, and the marks that reorder text. */
  private static final Pattern UNSAFE =
      Pattern.compile(
          "[\\p{Cc}\\p{Cs}\\u061c\\u200e\\u200f\\u2028-\\u202e\\u2066-\\u2069\\ufffe\\uffff]");

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  /** Text as one harmless line. The escapes are JSON's, so JSON keeps its meaning. */
  public static String escape(String text) {
    return UNSAFE
        .matcher(text)
        .replaceAll(
            found -> Matcher.quoteReplacement("\\u%04x".formatted((int) found.group().charAt(0))));
  }

  /** Writes a message of one or more lines to standard error. */
  public static void complain(CommandLine command, String message) {
    message.lines().map(Terminal::escape).forEach(command.getErr()::println);
  }

  /** One line of the result, on standard output. */
  public void line(String text) {
    command.commandLine().getOut().println(escape(text));
  }

  /** Something for a person that is no part of the result. */
  public void note(String text) {
    complain(command.commandLine(), text);
  }

  /** A value on one line. */
  public void json(JsonNode value) {
    line(value.toString());
  }

  /** A list of objects, with a column for each of these fields. */
  public void table(JsonNode list, String... fields) {
    var rows = new ArrayList<List<String>>();
    rows.add(Stream.of(fields).map(field -> field.toUpperCase(Locale.ROOT)).toList());
    for (JsonNode item : list) {
      rows.add(Stream.of(fields).map(field -> cell(item.path(field))).toList());
    }
    table(rows);
  }

  /** Refuses a command line that the options' own rules could not. */
  public ParameterException misuse(String message) {
    return new ParameterException(command.commandLine(), message);
  }

  private static String cell(JsonNode value) {
    if (value.isArray()) {
      return value.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
    }
    return value.isMissingNode() || value.isNull() ? "-" : value.asText();
  }

  /** Rows in columns as wide as their widest cell. */
  public void table(List<List<String>> rows) {
    int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> row : rows) {
      for (int i = 0; i < row.size(); i++) {
        widths[i] = Math.max(widths[i], escape(row.get(i)).length());
      }
    }
    for (List<String> row : rows) {
      var text = new StringBuilder();
      for (int i = 0; i < row.size(); i++) {
        String cell = escape(row.get(i));
        text.append(cell).repeat(' ', widths[i] - cell.length() + 2);
      }
      line(text.toString().stripTrailing());
    }
  }
}
