package dev.forkline.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.core.codec.Formats;
import dev.forkline.testkit.FreePorts;
import dev.forkline.transport.certs.CertificateAuthority;
import dev.forkline.transport.certs.TlsFiles;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NetworkTest {
  private static final String TOKEN = "the-cluster-token";
  private static final Address ANY_PORT = Address.parse("0");

  private final List<Network> networks = new ArrayList<>();
  private final Ear server = new Ear();
  private final Ear client = new Ear();
  @TempDir Path directory;

  @AfterEach
  void closeAll() {
    networks.forEach(Network::close);
  }

  @Test
  void eachSendersMessagesArriveWholeAndInOrder() throws Exception {
    node("w0").dial(node("c0").listen(ANY_PORT, server), client);
    Link link = next(client.opened);
    assertThat(link.peer().id()).isEqualTo("c0");
    assertThat(next(server.opened).peer().id()).isEqualTo("w0");
    for (int t = 0; t < 4; t++) {
      int sender = t;
      Thread.startVirtualThread(
          () -> {
            for (int i = 0; i < 2_000; i++) {
              link.send(
                  ByteBuffer.allocate(i % 500 == 0 ? 70_000 : 8).putInt(sender).putInt(i).array());
            }
          });
    }
    var expected = new int[4];
    for (int i = 0; i < 8_000; i++) {
      var message = ByteBuffer.wrap(next(server.received));
      int sender = message.getInt();
      assertThat(message.getInt()).isEqualTo(expected[sender]++);
    }
  }

  @Test
  void aLargeMessageCrossesMutualTls() throws Exception {
    var authority = CertificateAuthority.in(directory);
    TlsFiles files = authority.issue("c0", List.of("c0.example.test"));
    Address address = node("c0", TOKEN, files).listen(ANY_PORT, server);
    node("w0", TOKEN, CertificateAuthority.in(directory).issue("w0", List.of()))
        .dial(address, client);
    var large = new byte[20 << 20];
    new Random(1).nextBytes(large);

    next(server.opened).send(large);

    assertThat(ByteBuffer.wrap(next(client.received)).mismatch(ByteBuffer.wrap(large)))
        .isEqualTo(-1);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(files.key())))
        .isEqualTo("rw-------");
  }

  @Test
  void theLinksThreadDoesTheSmallerPartOfAStormOfHandshakes() throws Exception {
    var authority = CertificateAuthority.in(directory);
    Address address =
        node("busy", TOKEN, authority.issue("c0", List.of())).listen(ANY_PORT, server);
    TlsFiles files = authority.issue("w0", List.of());
    node("first", TOKEN, files).dial(address, client); // It loads the classes.
    next(server.opened);
    long linksBefore = cpuNanosOf("net-busy");
    long asideBefore = cpuNanosOf("handshakes");

    for (int i = 0; i < 30; i++) {
      node("w" + i, TOKEN, files).dial(address, client);
    }
    for (int i = 0; i < 30; i++) {
      next(server.opened);
    }

    assertThat(cpuNanosOf("net-busy") - linksBefore)
        .isLessThan(cpuNanosOf("handshakes") - asideBefore);
  }

  @Test
  void onlyANodeWithBothTheTokenAndACertificateGetsALink() throws Exception {
    var ours = CertificateAuthority.in(directory.resolve("ours"));
    TlsFiles good = ours.issue("w0", List.of());
    TlsFiles foreign = CertificateAuthority.in(directory.resolve("theirs")).issue("w0", List.of());
    Address address = node("c0", TOKEN, ours.issue("c0", List.of())).listen(ANY_PORT, server);
    var refused = new Ear();

    node("wrong-token", "another", good).dial(address, refused);
    node("wrong-ca", TOKEN, new TlsFiles(good.ca(), foreign.cert(), foreign.key()))
        .dial(address, refused);
    node("no-tls").dial(address, refused);
    node("w0", TOKEN, good).dial(address, client);

    assertThat(next(server.opened).peer().id()).isEqualTo("w0");
    assertThat(server.opened.poll(1, SECONDS)).isNull();
    assertThat(refused.opened).isEmpty();
  }

  @Test
  void aListenerWithoutTheTokenNeitherLearnsItNorGetsALink() throws Exception {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      node("w0").dial(new Address("127.0.0.1", listener.getLocalPort()), client);
      try (Socket socket = listener.accept()) {
        frame(
            socket,
            new Hello(new Peer("c0", NodeRole.COORDINATOR, "a", "1"), "").write(Formats.FIRST));
        frame(socket, new byte[32]);

        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .contains("w0")
            .doesNotContain(TOKEN);
        assertThat(client.opened).isEmpty();
      }
    }
  }

  @Test
  void aRiseOfTheFormatShutsOlderNodesOut() throws Exception {
    Network coordinator = node("c0");
    Address address = coordinator.listen(ANY_PORT, server);
    var older = new Peer("old", NodeRole.WORKER, "a", "1", Formats.FIRST);
    try (var worker = new Network(older, TOKEN, null, 1)) {
      worker.dial(address, client);
      Link link = next(server.opened);
      assertThat(coordinator.peers()).containsExactly(older);

      coordinator.refuseOlderThan(Formats.SECOND);
      assertThat(next(server.closed)).isSameAs(link);
      node("new").dial(address, client);

      assertThat(next(server.opened).peer().id()).isEqualTo("new");
      assertThat(server.opened.poll(1, SECONDS)).isNull();
    }
  }

  @Test
  void garbageIsDroppedAndTheNodeGoesOn() throws Exception {
    Address address = node("c0").listen(ANY_PORT, server);
    byte[] newerFormat =
        new Hello(new Peer("w9", NodeRole.WORKER, "a", "1"), "").write(Formats.NEWEST + 1);
    byte[] framed =
        ByteBuffer.allocate(4 + newerFormat.length)
            .putInt(newerFormat.length)
            .put(newerFormat)
            .array();
    for (byte[] garbage :
        List.of(
            "GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8),
            new byte[] {-1, -1, -1, -1},
            new byte[4],
            framed)) {
      try (var socket = new Socket(address.host(), address.port())) {
        socket.getOutputStream().write(garbage);
        awaitHangUp(socket);
      }
    }
    node("w0").dial(address, client);
    assertThat(next(server.opened).peer().id()).isEqualTo("w0");
  }

  @Test
  @Tag("long")
  void aSilentStrangerIsDroppedWhileAQuietLinkStays() throws Exception {
    Address address = node("c0").listen(ANY_PORT, server);
    node("w0").dial(address, client);
    Link link = next(client.opened);
    try (var socket = new Socket(address.host(), address.port())) {
      awaitHangUp(socket);
    }
    assertThat(client.closed.poll(3, SECONDS)).isNull();
    assertThat(link.isOpen()).isTrue();
  }

  @Test
  void aDialerFindsARestartedNode() throws Exception {
    Network first = node("c0");
    Address address = first.listen(new Address("127.0.0.1", FreePorts.one()), server);
    node("w0").dial(address, client);
    Link before = next(client.opened);

    first.close();
    assertThat(next(client.closed)).isSameAs(before);
    node("c0").listen(address, server);

    assertThat(next(client.opened).peer().incarnation()).isNotEqualTo(before.peer().incarnation());
  }

  @Test
  void aNetworkThatClosesInTheMiddleOfATaskFreesItsPort() throws Exception {
    Network first = node("c0");
    Address address = first.listen(new Address("127.0.0.1", FreePorts.one()), server);
    var threads = first.bootstrap().config().group();
    var busy = new CompletableFuture<Boolean>();
    threads.execute(
        () -> {
          busy.complete(true);
          // A close that waits for this thread before it stops it must get its turn too.
          long until = System.nanoTime() + SECONDS.toNanos(1);
          while (!threads.isShuttingDown() && System.nanoTime() < until) {
            Thread.onSpinWait();
          }
        });
    busy.join();

    first.close();

    assertThat(node("c0").listen(address, server)).isEqualTo(address);
  }

  @Test
  void aLinkWhosePeerStopsReadingIsClosed() throws Exception {
    var wake = new CompletableFuture<Boolean>();
    var stuck =
        new Ear() {
          @Override
          public void received(Link link, byte[] message) {
            wake.join();
          }
        };
    node("w0").dial(node("c0").listen(ANY_PORT, stuck), client);
    Link link = next(client.opened);
    var megabyte = new byte[1 << 20];
    for (int i = 0; i < 400; i++) {
      link.send(megabyte);
    }
    boolean open = link.isOpen();
    wake.complete(true);

    assertThat(open).isFalse();
    assertThat(next(client.closed)).isSameAs(link);
  }

  @Test
  void plainTcpKeepsToLoopback() {
    assertThatThrownBy(() -> node("c0").listen(Address.parse("0.0.0.0:0"), server))
        .hasMessageContaining("needs \"tls\"");
  }

  private Network node(String id) {
    return node(id, TOKEN, null);
  }

  private Network node(String id, String token, @Nullable TlsFiles tls) {
    networks.add(
        new Network(new Peer(id, NodeRole.WORKER, "a", Incarnations.current()), token, tls, 1));
    return networks.getLast();
  }

  private static long cpuNanosOf(String threads) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(threads))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }

  private static void frame(Socket socket, byte[] bytes) throws IOException {
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  private static void awaitHangUp(Socket socket) throws IOException {
    socket.setSoTimeout(60_000);
    try {
      socket.getInputStream().readAllBytes();
    } catch (SocketException reset) {
      // A reset is a hang-up too. A time-out is not a SocketException.
    }
  }

  private static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    return requireNonNull(queue.poll(60, SECONDS), "nothing came");
  }

  private static class Ear implements Link.Handler {
    final BlockingQueue<Link> opened = new LinkedBlockingQueue<>();
    final BlockingQueue<byte[]> received = new LinkedBlockingQueue<>();
    final BlockingQueue<Link> closed = new LinkedBlockingQueue<>();

    @Override
    public void opened(Link link) {
      opened.add(link);
    }

    @Override
    public void received(Link link, byte[] message) {
      received.add(message);
    }

    @Override
    public void closed(Link link) {
      closed.add(link);
    }
  }
}
