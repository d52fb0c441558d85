package dev.forkline.cli;

import java.util.LinkedHashMap;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;

/** Commands that the help lists under one heading. */
record HelpSection(String heading, List<Class<?>> commands) {
  static HelpSection of(String heading, Class<?>... commands) {
    return new HelpSection(heading, List.of(commands));
  }

  static String name(Class<?> command) {
    return command.getAnnotation(Command.class).name();
  }

  static String list(List<HelpSection> topics, Help help) {
    var text = new StringBuilder();
    for (HelpSection topic : topics) {
      var members = new LinkedHashMap<String, Help>();
      topic.commands.forEach(type -> members.put(name(type), help.subcommands().get(name(type))));
      text.append("%n%s:%n".formatted(topic.heading)).append(help.commandList(members));
    }
    return text.toString();
  }
}
