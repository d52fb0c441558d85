package dev.forkline.cli.remote;

import dev.forkline.client.Request;
import picocli.CommandLine.Option;

/** A command that works within one namespace. */
public abstract class NamespaceCommand extends ClientCommand {
  @Option(
      names = {"-n", "--namespace"},
      order = 80,
      paramLabel = "NAME",
      defaultValue = "${env:FORKLINE_NAMESPACE:-default}",
      description = "Default: FORKLINE_NAMESPACE, or else default.")
  protected String namespace;

  /** A request for this path in the namespace. */
  protected final Request route(String... path) {
    return Request.to("namespaces", namespace).under(path);
  }
}
