package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures one worker process on Linux: {@code WorkerCost read|write CALLS_A_SECOND SECONDS
 * [FLAG...]}. Calls come one by one, evenly spaced; each takes a second and returns 200 bytes. CPU
 * is taken over the second half of the run.
 */
final class WorkerCost {
  private static final byte[] REPLY = ('"' + "x".repeat(198) + '"').getBytes(UTF_8);

  private final AtomicLong succeeded = new AtomicLong();
  private final StandInLeader leader = new StandInLeader("c0");
  private volatile long clockMillis;

  private WorkerCost() throws IOException {}

  public static void main(String[] args) throws Exception {
    List<String> flags =
        args.length > 3 ? List.of(args).subList(3, args.length) : WorkerMain.JVM_FLAGS;
    HttpServer server = startTool();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/";
      new WorkerCost()
          .run(url, args[0], Integer.parseInt(args[1]), Integer.parseInt(args[2]), flags);
    } finally {
      server.stop(0);
    }
  }

  private void run(String url, String effect, int rate, int seconds, List<String> flags)
      throws Exception {
    Json tool = StandInLeader.tool(effect, url);
    Json first = StandInLeader.tool("read", url);
    // This side's own first call must not be counted as the worker's.
    WorkerWarmUp.run();
    URI.create(url).toURL().openStream().close();
    long began = System.nanoTime();
    Process worker = leader.startProcess(Files.createTempDirectory("worker-cost"), flags);
    try {
      leader.await(Uplink.Heartbeat.class, _ -> true);
      long linked = System.nanoTime();
      leader.read(first, "{}");
      long firstCallMillis = (System.nanoTime() - linked) / 1_000_000 - 1_000;
      Thread.ofPlatform().daemon().start(this::settle);
      offer(tool, effect, rate, seconds / 2);
      long cpu = cpuMillis(worker);
      long calls = succeeded.get();
      offer(tool, effect, rate, seconds / 2);
      double perCall = 1000.0 * (cpuMillis(worker) - cpu) / (succeeded.get() - calls);
      String busy = memory(worker);
      TimeUnit.SECONDS.sleep(3);
      cpu = cpuMillis(worker);
      TimeUnit.SECONDS.sleep(10);
      System.out.printf(
          "linked in %d ms; first call +%d ms; %d of %d calls; %.0f us a call; %s; idle %.2f%%%n",
          (linked - began) / 1_000_000,
          firstCallMillis,
          succeeded.get(),
          rate * (seconds / 2) * 2,
          perCall,
          busy,
          (cpuMillis(worker) - cpu) / 100.0);
    } finally {
      worker.destroyForcibly();
    }
  }

  private void offer(Json tool, String effect, int rate, int seconds) throws Exception {
    long start = System.nanoTime();
    for (long i = 0; i < (long) rate * seconds; i++) {
      LockSupport.parkNanos(start + i * 1_000_000_000 / rate - System.nanoTime());
      if (effect.equals("read")) {
        leader.startRead(tool, "{\"n\":" + i + "}");
      } else {
        long deadline = clockMillis + 5_000;
        leader.release(tool, "{\"n\":" + i + "}", deadline);
      }
    }
  }

  private void settle() {
    try {
      while (true) {
        switch (leader.await(Uplink.class, _ -> true)) {
          case Uplink.Heartbeat beat -> clockMillis = beat.clockMillis();
          case Uplink.Report(FromWorker.ReadEnded ended) ->
              settle(ended.outcome(), new ToWorker.Forget(List.of(ended.call())));
          case Uplink.Report(FromWorker.WriteEnded ended) ->
              settle(ended.outcome(), new ToWorker.Acknowledge(ended.call(), true));
          default -> {}
        }
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private void settle(Outcome outcome, ToWorker answer) throws Exception {
    succeeded.addAndGet(outcome instanceof Outcome.Succeeded ? 1 : 0);
    leader.order(answer);
  }

  private static HttpServer startTool() throws IOException {
    System.setProperty("sun.net.httpserver.maxIdleConnections", "100000");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    var server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4_096);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            LockSupport.parkNanos(1_000_000_000);
            exchange.sendResponseHeaders(200, REPLY.length);
            exchange.getResponseBody().write(REPLY);
          }
        });
    server.start();
    return server;
  }

  private static long cpuMillis(Process process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis();
  }

  private static String memory(Process process) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + process.pid() + "/smaps_rollup")).stream()
        .filter(line -> line.matches("(Rss|Anonymous):.*"))
        .map(line -> line.split("\\s+"))
        .map(words -> words[0] + " " + Long.parseLong(words[1]) / 1024 + " MiB")
        .toList()
        .toString();
  }
}
