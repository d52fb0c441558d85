package dev.forkline.cli.workflow;

import dev.forkline.client.Request;
import picocli.CommandLine.Option;

/** The option that takes a command beyond one namespace. */
final class AllNamespacesOption {
  @Option(
      names = {"-A", "--all-namespaces"},
      description = "In every namespace. It needs a token of the cluster.")
  boolean everywhere;

  /** The path that the routes for many workflows are under. */
  Request root(String namespace) {
    return everywhere ? Request.to() : Request.to("namespaces", namespace);
  }
}
