package dev.forkline.cli.node;

import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.transport.certs.CertificateAuthority;
import dev.forkline.transport.certs.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "certs",
    description = {
      "Make a node's TLS certificate, and the cluster's authority the first time.",
      "Copy ca.pem and the node's two files to its machine. Keep ca.key off every node."
    })
public final class CertsCommand implements Callable<Integer> {
  @Option(
      names = "--out",
      paramLabel = "DIR",
      defaultValue = "certs",
      description = "Where the authority is kept. Default: ${DEFAULT-VALUE}.")
  Path directory;

  @Parameters(index = "0", paramLabel = "NODE", description = "The node's id.")
  String node;

  @Parameters(
      index = "1..*",
      paramLabel = "HOST",
      description = "The names and addresses at which a coordinator is reached.")
  List<String> hosts = List.of();

  @Option(names = "--worker", description = "For a worker: it can dial, but not pass for a server.")
  boolean worker;

  @Mixin Terminal terminal;

  @Override
  public Integer call() throws IOException {
    if (worker && !hosts.isEmpty()) {
      throw terminal.misuse("Nobody dials a worker, so give --worker no HOST.");
    }
    var authority = CertificateAuthority.in(directory);
    TlsFiles files = worker ? authority.issueToWorker(node) : authority.issue(node, hosts);
    terminal.table(
        List.of(
            List.of("ca:", files.ca().toString()),
            List.of("cert:", files.cert().toString()),
            List.of("key:", files.key().toString())));
    return Exit.OK;
  }
}
