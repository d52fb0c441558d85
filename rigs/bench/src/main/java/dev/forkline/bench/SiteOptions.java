package dev.forkline.bench;

import dev.forkline.bench.cluster.Cluster;
import dev.forkline.bench.run.Plan;
import dev.forkline.bench.run.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where a benchmark runs. */
final class SiteOptions {
  @Option(names = "--dir", description = "Use the running cluster in this directory.")
  @Nullable Path dir;

  @Option(
      names = "--api",
      split = ",",
      paramLabel = "URL",
      description = "Use the cluster at these addresses.")
  List<String> apis = new ArrayList<>();

  @Option(
      names = "--token",
      defaultValue = "${env:FORKLINE_TOKEN}",
      description = "Its admin token. Default: FORKLINE_TOKEN.")
  @Nullable String token;

  @Option(names = "--ca", paramLabel = "FILE", description = "The certificate to trust for https.")
  @Nullable Path authority;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "For a cluster of its own. Default: ${DEFAULT-VALUE}.")
  int coordinators = 3;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "For a cluster of its own. Default: ${DEFAULT-VALUE}.")
  int workers = 12;

  @Option(names = "--port", description = "The first port of its own cluster. Default: free ports.")
  int port;

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description = "Where its own cluster keeps data. Default: ${DEFAULT-VALUE}.")
  Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "The bin/forkline that starts its own cluster, such as another release's.")
  @Nullable String launcher;

  @Option(
      names = "--tools",
      split = ",",
      paramLabel = "URL",
      description = "Use these `bench tools` servers, with one namespace for each.")
  List<String> toolServers = new ArrayList<>();

  @Option(
      names = "--relays",
      split = ",",
      paramLabel = "URL",
      description = "For each of those, where every worker finds its `bench relay`.")
  List<String> relays = new ArrayList<>();

  @Option(
      names = "--tool-processes",
      paramLabel = "N",
      description = "Tool servers to start for each mode. Default: as the load needs.")
  int toolProcesses;

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      description = "Start of the namespaces' names, for generators that share them.")
  @Nullable String namespace;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_TIME",
      description = "When arrivals begin, for generators whose reports are to be summed.")
  long startAt;

  Site site(Plan plan) throws IOException {
    if (namespace != null && !namespace.matches("[A-Za-z][A-Za-z0-9_-]{0,31}")) {
      throw new IllegalArgumentException(
          "--namespace takes a letter, then up to 31 of A-Za-z0-9_-");
    }
    if (!Stream.of(apis, toolServers, relays)
        .flatMap(List::stream)
        .allMatch(url -> url.matches("https?://[^/\\s]+/?"))) {
      throw new IllegalArgumentException(
          "--api, --tools and --relays take addresses like http://host:7400");
    }
    if (!relays.isEmpty() && relays.size() != toolServers.size()) {
      throw new IllegalArgumentException("--relays needs one address for each of --tools");
    }
    var relayOf = new HashMap<String, String>();
    for (int i = 0; i < relays.size(); i++) {
      relayOf.put(toolServers.get(i), relays.get(i));
    }
    var own = new Site.Own(coordinators, workers, port, scratch, launcher);
    int processes = toolProcesses > 0 ? toolProcesses : plan.toolProcesses();
    return new Site(cluster(), own, toolServers, relayOf, processes, namespace, startAt);
  }

  private @Nullable Cluster cluster() throws IOException {
    if (apis.isEmpty()) {
      return dir == null ? null : Cluster.in(dir);
    }
    if (dir != null || token == null) {
      throw new IllegalArgumentException("--api needs --token, and cannot go with --dir");
    }
    return new Cluster(apis, token, List.of(), null);
  }
}
