package dev.forkline.worker.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.forkline.worker.WorkerMain;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.resolver.DefaultAddressResolverGroup;
import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LocalPortsTest {
  private final AtomicLong clock = new AtomicLong();
  @TempDir Path proc;

  @Test
  void openAndLatelyClosedSocketsBothMakePortsScarce() throws IOException {
    var ports = new LocalPorts(proc, clock::get);
    showSockets(4_000, 3_000);
    assertThat(ports.areScarce()).isFalse();

    showSockets(4_000, 3_100);
    clock.set(1_000);
    assertThat(ports.areScarce()).isTrue();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void itReadsTheKernelsOwnFiles() throws IOException {
    showSockets(70_000, 0);
    Path range = proc.resolve("sys/net/ipv4/ip_local_port_range");
    Files.delete(range);
    Files.createSymbolicLink(range, Path.of("/proc").resolve(proc.relativize(range)));
    assertThat(new LocalPorts(proc, clock::get).areScarce()).isTrue();

    showSockets(1, 0);
    assertThat(new LocalPorts(proc, clock::get).areScarce()).isFalse();
  }

  @Test
  void onlyAReserveOfIdleConnectionsIsKeptForLongWhilePortsAreScarce() throws IOException {
    var ports = new LocalPorts(proc, clock::get);
    var idle = new IdleConnections(0);
    var origin = Origin.of(URI.create("http://127.0.0.1"), null);
    var loop = new EmbeddedChannel().eventLoop();
    List<ToolConnection> all =
        Stream.generate(
                () ->
                    new ToolConnection(
                        origin, List.of(), false, loop.newPromise(), loop, clock::get))
            .limit(IdleConnections.RESERVE + 10)
            .toList();
    all.forEach(connection -> idle.add(connection, 0));

    showSockets(1, 0);
    idle.closeExpired(3_000, ports);
    assertThat(all).noneMatch(ToolConnection::isClosed);

    showSockets(20_000, 0);
    clock.set(3_000);
    idle.closeExpired(3_000, ports);
    assertThat(all.stream().filter(ToolConnection::isClosed)).isEqualTo(all.subList(0, 10));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aWorkerDialsFromOddAndEvenPortsWhileTheyAreScarce() throws Exception {
    assumeTrue(Version.parse(System.getProperty("os.version")).compareTo(Version.parse("6.8")) > 0);
    showSockets(20_000, 0);
    var command = new ArrayList<>(WorkerMain.JVM_FLAGS);
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(Dialling.class.getName(), proc.toString()));

    Process worker = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(new String(worker.getInputStream().readAllBytes(), UTF_8)).contains("[0, 1]");
  }

  private void showSockets(int open, int closed) throws IOException {
    Files.writeString(
        Files.createDirectories(proc.resolve("net")).resolve("sockstat"),
        "sockets: used 9\nTCP: inuse 7 orphan 0 tw %d alloc %d mem 0\n".formatted(closed, open));
    Path range =
        Files.createDirectories(proc.resolve("sys/net/ipv4")).resolve("ip_local_port_range");
    if (!Files.exists(range)) {
      Files.writeString(range, "32768\t60999\n");
    }
  }

  /** Prints the remainders by two of the ports from which it has dialled. */
  static final class Dialling {
    private Dialling() {}

    public static void main(String[] args) throws IOException {
      EventLoop loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()).next();
      var connections =
          new Connections(
              new Bootstrap().channel(NioSocketChannel.class),
              new HostLookups(DefaultAddressResolverGroup.INSTANCE, loop, () -> 0),
              LinkLocal.BARRED,
              new UnacceptedWrites(),
              new LocalPorts(Path.of(args[0]), () -> 0),
              loop,
              () -> 0);
      var remainders = new TreeSet<Integer>();
      try (var tool = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        var origin = Origin.of(URI.create("http://127.0.0.1:" + tool.getLocalPort()), null);
        var address = List.of((InetSocketAddress) tool.getLocalSocketAddress());
        for (int i = 0; i < 64; i++) {
          loop.execute(() -> connections.forRead(origin, address));
          try (var accepted = tool.accept()) {
            remainders.add(accepted.getPort() % 2);
          }
        }
      } finally {
        var _ = loop.shutdownGracefully(0, 0, SECONDS);
      }
      System.out.println(remainders);
    }
  }
}
