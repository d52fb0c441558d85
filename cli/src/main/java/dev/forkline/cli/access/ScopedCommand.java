package dev.forkline.cli.access;

import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.client.Request;
import picocli.CommandLine.Option;

/** A command for one namespace, or when asked, for the whole cluster. */
abstract class ScopedCommand extends NamespaceCommand {
  @Option(names = "--cluster", description = "For the whole cluster, not one namespace.")
  boolean wholeCluster;

  final Request scoped(String... path) {
    return wholeCluster ? Request.to(path) : route(path);
  }
}
