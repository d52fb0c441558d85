package dev.forkline.cli;

import dev.forkline.bench.BenchCommand;
import dev.forkline.bench.DemoCommand;
import dev.forkline.cli.access.AuditCommand;
import dev.forkline.cli.access.GrantCommand;
import dev.forkline.cli.access.LoginCommand;
import dev.forkline.cli.access.LogoutCommand;
import dev.forkline.cli.access.NamespacesCommand;
import dev.forkline.cli.access.PoolCommand;
import dev.forkline.cli.access.TokenCommand;
import dev.forkline.cli.cluster.BackupCommand;
import dev.forkline.cli.cluster.BackupsCommand;
import dev.forkline.cli.cluster.GrowCommand;
import dev.forkline.cli.cluster.InitCommand;
import dev.forkline.cli.cluster.MembersCommand;
import dev.forkline.cli.cluster.PlacementCommand;
import dev.forkline.cli.cluster.RecoverCommand;
import dev.forkline.cli.cluster.StatusCommand;
import dev.forkline.cli.control.GuessingCommand;
import dev.forkline.cli.control.HoldCommand;
import dev.forkline.cli.control.LimitCommand;
import dev.forkline.cli.control.ReleaseCommand;
import dev.forkline.cli.control.StatisticsCommand;
import dev.forkline.cli.definition.ApplyCommand;
import dev.forkline.cli.definition.DiffCommand;
import dev.forkline.cli.definition.ExportCommand;
import dev.forkline.cli.definition.McpToolsCommand;
import dev.forkline.cli.definition.ValidateCommand;
import dev.forkline.cli.explain.ExplainCommand;
import dev.forkline.cli.local.DownCommand;
import dev.forkline.cli.local.TrainCommand;
import dev.forkline.cli.local.UpCommand;
import dev.forkline.cli.node.CertsCommand;
import dev.forkline.cli.node.NodeCommand;
import dev.forkline.cli.node.RestoreCommand;
import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.cli.remote.ConnectionOptions;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.StandardOutput;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.cli.trial.TestCommand;
import dev.forkline.cli.workflow.ApproveCommand;
import dev.forkline.cli.workflow.CancelCommand;
import dev.forkline.cli.workflow.GetCommand;
import dev.forkline.cli.workflow.ListCommand;
import dev.forkline.cli.workflow.ResolveCommand;
import dev.forkline.cli.workflow.ResumeCommand;
import dev.forkline.cli.workflow.RunCommand;
import dev.forkline.cli.workflow.SignalCommand;
import dev.forkline.cli.workflow.WatchCommand;
import dev.forkline.client.ForklineException;
import dev.forkline.faults.FaultsCommand;
import dev.forkline.runbook.Durations;
import dev.forkline.runbook.Wording;
import dev.forkline.sim.SimCommand;
import dev.forkline.sim.lab.LabCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The entry point, which turns every expected failure into one message and an {@link Exit} code.
 */
@Command(
    name = "forkline",
    description = "Runs incident runbooks faster by guessing slow steps' outputs.",
    versionProvider = Forkline.Version.class,
    synopsisSubcommandLabel = "COMMAND",
    commandListHeading = "",
    footer = {
      "%nNew here? Try `forkline demo`. Each command has its own --help.",
      "For completion in bash and zsh: source <(forkline completion)"
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Done.",
      "1:Refused, or a file is wrong.",
      "2:The command line is wrong.",
      "3:The workflow failed or was cancelled.",
      "4:The workflow needs a person.",
      "5:The cluster is unreachable or not ready."
    })
public final class Forkline {
  private static final List<HelpSection> TOPICS =
      List.of(
          HelpSection.of("Try it", DemoCommand.class, UpCommand.class, DownCommand.class),
          HelpSection.of(
              "Write runbooks",
              ValidateCommand.class,
              TestCommand.class,
              ExplainCommand.class,
              DiffCommand.class,
              ApplyCommand.class,
              ExportCommand.class,
              McpToolsCommand.class),
          HelpSection.of(
              "Run workflows",
              RunCommand.class,
              GetCommand.class,
              WatchCommand.class,
              ListCommand.class,
              ApproveCommand.class,
              SignalCommand.class,
              ResolveCommand.class,
              ResumeCommand.class,
              CancelCommand.class),
          HelpSection.of(
              "Watch and steer a cluster",
              StatusCommand.class,
              StatisticsCommand.class,
              HoldCommand.class,
              ReleaseCommand.class,
              GuessingCommand.class,
              LimitCommand.class,
              NamespacesCommand.class,
              LoginCommand.class,
              LogoutCommand.class,
              GrantCommand.class,
              TokenCommand.class,
              PoolCommand.class,
              AuditCommand.class),
          HelpSection.of(
              "Run nodes",
              CertsCommand.class,
              InitCommand.class,
              NodeCommand.class,
              TrainCommand.class,
              MembersCommand.class,
              GrowCommand.class,
              PlacementCommand.class,
              RecoverCommand.class,
              BackupCommand.class,
              BackupsCommand.class,
              RestoreCommand.class),
          HelpSection.of(
              "Test Forkline itself",
              BenchCommand.class,
              FaultsCommand.class,
              SimCommand.class,
              LabCommand.class));
  private static final List<Class<?>> COMMANDS =
      TOPICS.stream().flatMap(topic -> topic.commands().stream()).toList();

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  private Forkline() {}

  /** What Java makes of an argument's bytes that it cannot decode. */
  private static final int UNREADABLE = 0xFFFD;

  public static void main(String[] args) {
    if (Stream.of(args).anyMatch(word -> word.indexOf(UNREADABLE) >= 0)) {
      System.err.println(
          "An argument is not text in this locale's encoding. Set LC_ALL to a UTF-8 locale, or use a file.");
      System.exit(Exit.USAGE);
    }
    System.exit(StandardOutput.checked(commandLine(args).execute(args)));
  }

  /** Reading a subcommand's options takes time, so only the one that the arguments name is read. */
  static CommandLine commandLine(String... args) {
    var root = new CommandLine(new Forkline());
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(type -> args.length > 0 && HelpSection.name(type).equals(args[0]))
            .toList();
    if (named.stream().anyMatch(ClientCommand.class::isAssignableFrom)) {
      ConnectionOptions.preload();
    }
    for (Class<?> type : named.isEmpty() ? COMMANDS : named) {
      root.addSubcommand(type);
    }
    if (named.isEmpty()) {
      var completion = new CommandLine(new AutoComplete.GenerateCompletion());
      completion
          .getCommandSpec()
          .name("completion")
          .usageMessage()
          .description("Print completion for bash and zsh: source <(forkline completion)");
      root.addSubcommand(completion).addSubcommand(new CommandLine.HelpCommand());
      root.getHelpSectionMap()
          .put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, help -> HelpSection.list(TOPICS, help));
    }
    offerHelp(root);
    return root.setExpandAtFiles(false) // An input such as @oncall is text, not a file to read.
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpAutoWidth(false)
        .setUsageHelpWidth(100)
        .registerConverter(Duration.class, text -> Duration.ofMillis(Durations.parseMillis(text)))
        .setParameterExceptionHandler(Forkline::misused)
        .setExecutionExceptionHandler(Forkline::failed);
  }

  private static void offerHelp(CommandLine command) {
    CommandSpec spec = command.getCommandSpec();
    if (spec.findOption("--help") == null) {
      spec.addOption(
          OptionSpec.builder("-h", "--help")
              .usageHelp(true)
              .order(99)
              .description("Show this help.")
              .build());
    }
    command.getSubcommands().values().forEach(Forkline::offerHelp);
  }

  private static int misused(ParameterException mistake, String[] args) {
    CommandLine command = mistake.getCommandLine();
    if (args.length == 0) {
      command.usage(command.getErr());
      return Exit.USAGE;
    }
    Terminal.complain(command, String.valueOf(mistake.getMessage()));
    if (mistake instanceof UnmatchedArgumentException unknown) {
      suggest(command, unknown.getUnmatched().getFirst());
    }
    Terminal.complain(command, "See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    return Exit.USAGE;
  }

  private static void suggest(CommandLine command, String typed) {
    var choices = new ArrayList<>(command.getSubcommands().keySet());
    choices.addAll(command.getCommandSpec().optionsMap().keySet());
    String name = command.getCommandSpec().qualifiedName();
    Wording.meant(typed, choices)
        .ifPresent(word -> Terminal.complain(command, "Did you mean `" + name + " " + word + "`?"));
  }

  private static int failed(Exception thrown, CommandLine command, ParseResult parsed)
      throws Exception {
    Exception failure =
        thrown instanceof UncheckedIOException io && io.getCause() != null ? io.getCause() : thrown;
    Terminal.complain(
        command,
        switch (failure) {
          case NoSuchFileException e -> e.getFile() + " does not exist.";
          case AccessDeniedException e -> e.getFile() + ": permission denied.";
          case IOException _, IllegalArgumentException _, ForklineException _ ->
              String.valueOf(failure.getMessage());
          default -> throw thrown; // A bug, whose stack is wanted.
        });
    return failure instanceof ForklineException.Unavailable
        ? Exit.UNAVAILABLE
        : command.getCommandSpec().exitCodeOnExecutionException();
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"forkline " + Forkline.class.getPackage().getImplementationVersion()};
    }
  }
}
