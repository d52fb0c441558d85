package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import dev.forkline.transport.Address;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import dev.forkline.transport.config.NodeConfig;
import dev.forkline.worker.secret.Secrets;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Makes a read and a write within this process, over loopback. A new JVM takes hundreds of
 * milliseconds over its first call, and this keeps them out of some incident's wait.
 */
final class WorkerWarmUp {
  private static final int PATIENCE_MILLIS = 20_000;
  private static final int CALLS = 2;
  private static final byte[] REPLY =
      "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 7\r\n\r\n{\"a\":1}".getBytes(UTF_8);

  private WorkerWarmUp() {}

  /** Returns whether both calls were reported in time. */
  static boolean run() throws IOException, InterruptedException {
    String token = UUID.randomUUID().toString();
    var self = new Peer("itself", NodeRole.COORDINATOR, "", "");
    try (var tool = new ServerSocket(0, CALLS, InetAddress.getLoopbackAddress());
        var network = new Network(self, token, null, 1)) {
      var leader =
          new Leader(new Address(tool.getInetAddress().getHostAddress(), tool.getLocalPort()));
      var seeds = List.of(network.listen(Address.parse("0"), leader));
      var config = new NodeConfig("", "", seeds, token, null, new NodeConfig.Worker(null, 1));
      try (var _ = Worker.start("a rehearsal", config, new Secrets(null, Map.of()))) {
        answerCalls(tool);
        return leader.reports.await(PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
      }
    }
  }

  private static void answerCalls(ServerSocket tool) throws IOException {
    tool.setSoTimeout(PATIENCE_MILLIS);
    for (int i = 0; i < CALLS; i++) {
      try (Socket socket = tool.accept()) {
        socket.setSoTimeout(PATIENCE_MILLIS);
        if (socket.getInputStream().read() >= 0) {
          socket.getOutputStream().write(REPLY);
          socket.shutdownOutput();
          socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
      }
    }
  }

  /** Sends each kind of order that a step may wait for. */
  private static final class Leader implements Link.Handler {
    private static final WorkflowKey WORKFLOW = new WorkflowKey("default", "rehearsal");

    final CountDownLatch reports = new CountDownLatch(CALLS + 1);
    private final Address tool;

    Leader(Address tool) {
      this.tool = tool;
    }

    @Override
    public void opened(Link link) {
      ToolCall read = call(1, "read");
      ToolCall write = call(2, "write");
      List.of(
              new ToWorker.Adopt(0, 1),
              new ToWorker.Forget(List.of()),
              new ToWorker.Acknowledge(write.id(), false),
              new ToWorker.Read(read, new Version(WORKFLOW, "", 0, 0, "", read.args(), -1)),
              new ToWorker.Release(write, new WriteId(WORKFLOW, "", "s", 0), Long.MAX_VALUE))
          .forEach(order -> link.send(Codec.encode(new Downlink.Order(order), Formats.NEWEST)));
    }

    @Override
    public void received(Link link, byte[] message) {
      if (Codec.decode(message, Uplink.class) instanceof Uplink.Report) {
        reports.countDown();
      }
    }

    @Override
    public void closed(Link link) {}

    private ToolCall call(int number, String effect) {
      String source =
          "{\"kind\":\"tool\",\"name\":\"t\",\"effect\":\"%s\",\"url\":\"http://%s/\"}"
              .formatted(effect, tool);
      return new ToolCall(
          new CallId(0, 1, number),
          WORKFLOW,
          "s",
          Json.parse(source),
          Json.parse("{}"),
          false,
          null,
          null);
    }
  }
}
