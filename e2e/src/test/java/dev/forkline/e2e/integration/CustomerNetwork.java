package dev.forkline.e2e.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.client.Workflows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;

/**
 * A network namespace with a real Prometheus, a pager and a pool's worker. Its only way out is a
 * socket file, behind which this plays a load balancer that sees every byte, and can be cut.
 */
final class CustomerNetwork implements AutoCloseable {
  private static final String START =
      """
      ip link set lo up && ip address add 10.2.0.9/32 dev lo || exit
      prometheus --config.file=prometheus.yml --storage.tsdb.path=data --web.listen-address=10.2.0.9:9090 &
      node services.cjs &
      until curl -s --noproxy '*' 'http://10.2.0.9:9090/api/v1/query?query=up' | grep -q job; do sleep 0.2; done
      exec "$0" node worker.yaml
      """;
  private static final String SERVICES =
      """
      const net = require("net");
      net.createServer({ noDelay: true }, (worker) => {
        const out = net.connect("out.sock");
        require("stream").pipeline(worker, out, worker, () => [worker, out].forEach((it) => it.destroy()));
      }).listen(7400, "127.0.0.1");
      require("http").createServer((request, reply) => {
        require("fs").appendFileSync("pages", request.headers["forkline-workflow"] + "\\n");
        setTimeout(() => reply.end("{}"), 200);
      }).listen(9000, "10.2.0.9");
      """;
  private static final String DEFINITIONS =
      """
      {kind: tool, name: query, effect: read, pool: dc, url: "http://10.2.0.9:9090/api/v1/query",
       method: GET, query: {query: "${{ args.query }}"}, output: "body.data.result[0].metric"}
      ---
      {kind: tool, name: page, effect: write, pool: dc, url: "http://10.2.0.9:9000"}
      ---
      kind: runbook
      name: check
      steps:
        - {id: any, tool: query, args: {query: up}}
        - {id: same, tool: query, args: {query: "up{job='${{ steps.any.job }}'}"}}
        - {id: page, tool: page, args: {job: "${{ steps.same.job }}"}}
      output: ${{ steps.same.job }}
      """;

  final String name;
  final Workflows workflows;
  private final Path directory;
  private final List<URI> apis;
  private final ServerSocketChannel exit = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
  private final ByteArrayOutputStream received = new ByteArrayOutputStream();
  private volatile CompletableFuture<Boolean> mended = completedFuture(true);

  CustomerNetwork(Machine machine, Site site, String name) throws Exception {
    this.name = name;
    apis = site.apis;
    workflows = site.cluster.workflows(name);
    directory = machine.directory.resolve(name);
    site.forkline("namespace", "create", name).exits(0);
    machine.write(
        name + "/token", site.forkline("pool", "create", "dc", "-n", name).exits(0).out());
    site.forkline("apply", machine.write(name + "/check.yaml", DEFINITIONS), "-n", name).exits(0);
    machine.write(name + "/services.cjs", SERVICES);
    machine.write(
        name + "/prometheus.yml",
        "scrape_configs: [{job_name: %s, scrape_interval: 1s, static_configs: [{targets: ['10.2.0.9:9090']}]}]"
            .formatted(name));
    machine.write(
        name + "/worker.yaml",
        "{role: worker, id: w0, connect: ['http://127.0.0.1:7400'], token_file: token, allow: [10.2.0.0/16]}");
    exit.bind(UnixDomainSocketAddress.of(directory.resolve("out.sock")));
    Thread.startVirtualThread(new FutureTask<>(this::balance));
    machine.serve(
        machine
            .command(
                "unshare",
                "--map-root-user",
                "--net",
                "sh",
                "-c",
                START,
                Machine.ROOT.resolve("bin/forkline"))
            .directory(directory.toFile()));
  }

  String token() throws IOException {
    return Files.readString(directory.resolve("token")).strip();
  }

  /** The workflow of each write that has arrived. */
  List<String> pages() throws IOException {
    Path file = directory.resolve("pages");
    return Files.exists(file) ? Files.readAllLines(file) : List.of();
  }

  /** All that has entered the network. A WebSocket masks nothing in that direction. */
  String received() {
    return received.toString(ISO_8859_1);
  }

  /** Nothing passes, and nothing is closed. */
  void cut() {
    mended = new CompletableFuture<>();
  }

  void mend() {
    mended.complete(true);
  }

  @Override
  public void close() throws IOException {
    exit.close();
  }

  private boolean balance() throws IOException {
    for (int turn = 0; ; turn++) {
      SocketChannel worker = exit.accept();
      URI api = apis.get(turn % apis.size());
      var coordinator = SocketChannel.open(new InetSocketAddress(api.getHost(), api.getPort()));
      coordinator.setOption(StandardSocketOptions.TCP_NODELAY, true);
      Thread.startVirtualThread(
          new FutureTask<>(() -> pass(worker, coordinator, OutputStream.nullOutputStream())));
      Thread.startVirtualThread(new FutureTask<>(() -> pass(coordinator, worker, received)));
    }
  }

  private boolean pass(SocketChannel from, SocketChannel to, OutputStream copy) throws IOException {
    try (from;
        to) {
      for (var bytes = ByteBuffer.allocate(64 << 10); from.read(bytes) >= 0; bytes.clear()) {
        mended.join();
        copy.write(bytes.array(), 0, bytes.position());
        to.write(bytes.flip());
      }
      return mended.join();
    }
  }
}
