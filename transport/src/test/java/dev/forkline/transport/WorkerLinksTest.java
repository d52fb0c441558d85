package dev.forkline.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.forkline.core.codec.Formats;
import dev.forkline.transport.certs.CertificateAuthority;
import dev.forkline.transport.certs.TlsFiles;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A worker's own token opens a worker's link, and nothing else. */
@Timeout(120)
class WorkerLinksTest {
  private static final String ROOT = "the-cluster-token";
  private static final Address ANY_PORT = Address.parse("0");

  private final WorkerToken.Issue fleet = WorkerToken.issue();
  private final String secret = fleet.token().secret();
  private final List<Network> networks = new ArrayList<>();
  private final Ear server = new Ear();
  private final Ear client = new Ear();
  private final Network coordinator = node("c0", NodeRole.COORDINATOR, ROOT, null);
  private final Address address = coordinator.listen(ANY_PORT, server);

  WorkerLinksTest() throws IOException {}

  @AfterEach
  void closeAll() {
    networks.forEach(Network::close);
  }

  @Test
  void itsHolderIsKnownByItsNameUntilItIsRevoked() throws Exception {
    admit(coordinator, fleet.forCoordinators());
    node("w0", NodeRole.WORKER, secret, null).dial(address, client);
    Link link = next(server.opened);
    assertThat(link.peer().token()).isEqualTo("fleet");
    node("w1", NodeRole.WORKER, ROOT, null).dial(address, new Ear());
    Link other = next(server.opened);
    assertThat(other.peer().token()).isNull();

    coordinator.admitWorkers(_ -> TokenStanding.Refused.UNKNOWN);

    assertThat(next(server.closed)).isSameAs(link);
    assertThat(server.opened.poll(1, SECONDS)).isNull();
    assertThat(other.isOpen()).isTrue();
  }

  @Test
  void aNodeThatDoesNotKnowTheTokensYetAnswersOnceItDoes() throws Exception {
    try (Socket socket = greet(new ClusterTokens("a guess"))) {
      node("w0", NodeRole.WORKER, secret, null).dial(address, client);
      assertThat(server.opened.poll(500, MILLISECONDS)).isNull();

      admit(coordinator, fleet.forCoordinators());

      assertThat(server.opened.poll(5, SECONDS)).as("before its handshake times out").isNotNull();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void itDoesNotLetItsHolderJoinAsACoordinator() throws Exception {
    admit(coordinator, fleet.forCoordinators());

    node("c1", NodeRole.COORDINATOR, secret, null).dial(address, client);

    assertThat(server.opened.poll(1, SECONDS)).isNull();
  }

  @Test
  void norPassForOneToAnotherHolder() throws Exception {
    Network impostor = node("c1", NodeRole.COORDINATOR, ROOT, null);
    admit(impostor, new LinkKeys(fleet.token().keys().own(), fleet.forCoordinators().other()));

    node("w0", NodeRole.WORKER, secret, null).dial(impostor.listen(ANY_PORT, server), client);

    assertThat(next(server.closed).peer().id()).as("it hangs up on the answer").isEqualTo("w0");
    assertThat(client.opened).isEmpty();
  }

  @Test
  void whatABackupHoldsOfItOpensNoLink() throws Exception {
    admit(coordinator, fleet.forCoordinators());

    try (Socket stolen = greet(fleet.forCoordinators());
        Socket real = greet(fleet.token().keys())) {
      assertThat(stolen.getInputStream().read()).isEqualTo(-1);
      assertThat(read(real)).hasSize(64);
    }
  }

  @Test
  void aRefusedWorkerIsToldWhy() throws Exception {
    coordinator.admitWorkers(_ -> TokenStanding.Refused.RESTORED);

    try (Socket socket = greet(new ClusterTokens("a guess"))) {
      assertThat(read(socket)).containsExactly(TokenStanding.Refused.RESTORED.code);
    }
  }

  @Test
  void aWorkersCertificateDialsButDoesNotServe(@TempDir Path directory) throws Exception {
    var authority = CertificateAuthority.in(directory);
    TlsFiles workers = authority.issueToWorker("w0");
    Network real = node("c1", NodeRole.COORDINATOR, ROOT, authority.issue("c1", List.of()));
    Network posing = node("c2", NodeRole.COORDINATOR, ROOT, workers);
    admit(real, fleet.forCoordinators());
    admit(posing, fleet.forCoordinators());
    Network worker = node("w0", NodeRole.WORKER, secret, workers);

    worker.dial(posing.listen(ANY_PORT, server), client);
    worker.dial(real.listen(ANY_PORT, server), client);

    assertThat(next(client.opened).peer().id()).isEqualTo("c1");
    assertThat(client.opened.poll(1, SECONDS)).isNull();
  }

  @Test
  void eachSecretInTheConfigOpensAWorkersLinkAndNoCoordinators() throws Exception {
    coordinator.acceptWorkerSecrets(List.of("old", "new"));

    node("c9", NodeRole.COORDINATOR, "new", null).dial(address, client);
    node("w9", NodeRole.WORKER, "another", null).dial(address, client);
    for (String held : List.of("old", "new")) {
      node(held, NodeRole.WORKER, held, null).dial(address, client);
      Peer peer = next(server.opened).peer();
      assertThat(peer.id()).isEqualTo(held);
      assertThat(peer.token()).isEqualTo("(config)");
      assertThat(next(client.opened).peer().id()).isEqualTo("c0");
    }

    assertThat(server.opened.poll(1, SECONDS)).isNull();
  }

  @Test
  void aCoordinatorTakesNoHolderOfSuchASecretForAPeer() throws Exception {
    coordinator.acceptWorkerSecrets(List.of("secret"));

    coordinator.dial(
        node("c9", NodeRole.COORDINATOR, "secret", null).listen(ANY_PORT, server), client);

    assertThat(client.opened.poll(1, SECONDS)).isNull();
  }

  private void admit(Network listener, LinkKeys keys) {
    listener.admitWorkers(
        hash ->
            hash.equals(fleet.token().hash())
                ? new TokenStanding.Valid("fleet", keys)
                : TokenStanding.Refused.UNKNOWN);
  }

  /** Names the fleet's token, and offers this proof of it. */
  private Socket greet(Credential held) throws IOException {
    var socket = new Socket(address.host(), address.port());
    var self = new Peer("w9", NodeRole.WORKER, "a", "1");
    byte[] hello = new Hello(self, fleet.token().hash()).write(Formats.THIRD);
    byte[] proof = held.prove(Bytes.concat("DIALER".getBytes(UTF_8), hello, read(socket)));
    var out = new DataOutputStream(socket.getOutputStream());
    for (byte[] frame : List.of(hello, proof)) {
      out.writeInt(frame.length);
      out.write(frame);
    }
    return socket;
  }

  private static byte[] read(Socket socket) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    return in.readNBytes(in.readInt());
  }

  private Network node(String id, NodeRole role, String token, @Nullable TlsFiles tls) {
    networks.add(new Network(new Peer(id, role, "a", Incarnations.current()), token, tls, 1));
    return networks.getLast();
  }

  private static Link next(BlockingQueue<Link> queue) throws InterruptedException {
    return requireNonNull(queue.poll(60, SECONDS), "nothing came");
  }

  private static final class Ear implements Link.Handler {
    final BlockingQueue<Link> opened = new LinkedBlockingQueue<>();
    final BlockingQueue<Link> closed = new LinkedBlockingQueue<>();

    @Override
    public void opened(Link link) {
      opened.add(link);
    }

    @Override
    public void received(Link link, byte[] message) {}

    @Override
    public void closed(Link link) {
      closed.add(link);
    }
  }
}
