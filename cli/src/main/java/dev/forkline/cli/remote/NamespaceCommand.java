package dev.forkline.cli.remote;

import dev.forkline.client.Request;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that works within one namespace. */
public abstract class NamespaceCommand extends ClientCommand {
  @Option(
      names = {"-n", "--namespace"},
      order = 80,
      paramLabel = "NAME",
      defaultValue = "${env:FORKLINE_NAMESPACE:-default}",
      description = "Default: FORKLINE_NAMESPACE, or else default.")
  protected String namespace;

  @Spec private CommandSpec command;

  /** Whether the option or its variable names the namespace, so that it is not just the default. */
  protected final boolean namesNamespace() {
    return command.commandLine().getParseResult().hasMatchedOption("--namespace")
        || System.getenv("FORKLINE_NAMESPACE") != null;
  }

  /** A request for this path in the namespace. */
  protected final Request route(String... path) {
    return Request.to("namespaces", namespace).under(path);
  }
}
