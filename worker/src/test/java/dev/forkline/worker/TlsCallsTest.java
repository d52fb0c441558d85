package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import dev.forkline.transport.certs.CertificateAuthority;
import dev.forkline.transport.certs.TlsFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.util.List;
import javax.net.ssl.SSLServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TlsCallsTest extends Rig {
  private static final String MUTUAL = "tls: {ca: ca, cert: cert, key: key}";
  private static final String ONE_WAY = "tls: {ca: ca}";

  /** With no client certificate, another library may speak. */
  private String tls = MUTUAL;

  private String protocol = "TLSv1.3";

  @ParameterizedTest
  @CsvSource({"TLSv1.3, 2", "TLSv1.2, 3"})
  void aServerThatTheQuickerLibraryCannotServeGetsEachWriteOnceToo(String version, int connections)
      throws Exception {
    tls = ONE_WAY;
    protocol = version;
    Json tool = StandInLeader.tool("write", serveTls("127.0.0.1"), tls);

    assertThat(leader.write(tool, "{}")).isEqualTo(success("{}"));
    assertThat(leader.write(tool, "{}")).isEqualTo(success("{}"));

    assertThat(server.seen).hasSize(2);
    assertThat(server.connections).hasSize(connections);
  }

  @Test
  void soDoesOneThatNeverAnswersItsHello() throws Exception {
    tls = ONE_WAY;
    Json tool = StandInLeader.tool("write", serveTls("127.0.0.1"), tls, "timeout: 16s");
    server.ignoredConnections = 1;

    assertThat(leader.write(tool, "{}")).isEqualTo(success("{}"));
    assertThat(server.seen).hasSize(1);
  }

  @Test
  void aPrivateAuthorityAndAClientCertificateWork() throws Exception {
    Json tool = StandInLeader.tool("write", serveTls("localhost"), MUTUAL);

    assertThat(leader.write(tool, "{}")).isEqualTo(success("{}"));
  }

  @Test
  void soDoesANameOfOneLabelWithoutOne() throws Exception {
    tls = ONE_WAY;

    assertThat(leader.write(StandInLeader.tool("write", serveTls("localhost"), tls), "{}"))
        .isEqualTo(success("{}"));
    assertThat(server.connections).hasSize(1);
  }

  @Test
  void aServerThatIsNotTrustedIsSentNothing() throws Exception {
    assertThat(leader.write(StandInLeader.tool("write", serveTls("127.0.0.1")), "{}"))
        .isInstanceOf(Outcome.NotApplied.class);
    assertThat(server.seen).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {MUTUAL, ONE_WAY})
  @EnabledOnOs(OS.LINUX) // Elsewhere, loopback has only one address.
  void aCertificateForAnotherHostIsSentNothing(String field) throws Exception {
    tls = field;
    var outcome = leader.write(StandInLeader.tool("write", serveTls("127.0.0.2"), tls), "{}");

    assertThat(((Outcome.NotApplied) outcome).reason()).contains("subject alternative");
    assertThat(server.seen).isEmpty();
  }

  @Test
  void aWriteWhoseDeadlinePassesWhileItConnectsIsNotSent() throws Exception {
    Json tool = StandInLeader.tool("write", serveTls("127.0.0.1"), MUTUAL);
    leader.write(tool, "{}");
    server.handshakeDelayMillis = 1_000;
    long clock = leader.await(Uplink.Heartbeat.class, _ -> true).clockMillis();

    assertThat(leader.outcomeOf(leader.release(tool, "{}", clock + 700)))
        .isEqualTo(new Outcome.NotSent());
    assertThat(server.seen).hasSize(1);
  }

  @Test
  void aWriteThatSpendsMostOfItsTimeConnectingIsRetriedAndNotDoubted() throws Exception {
    Json tool = StandInLeader.tool("write", serveTls("127.0.0.1"), MUTUAL, "timeout: 2s");
    server.handshakeDelayMillis = 1_200;

    assertThat(leader.write(tool, "{}")).isInstanceOf(Outcome.NotApplied.class);
    assertThat(server.seen).isEmpty();
  }

  @Test
  void warmingConnectsAheadOfTheWriteAndSendsNothing() throws Exception {
    leader.order(new ToWorker.Warm(StandInLeader.tool("write", serveTls("127.0.0.1"))));

    until(() -> !server.connections.isEmpty());
    assertThat(server.seen).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "two lines, true, Succeeded, true",
    "two lines, false, Unknown, true",
    "[1], false, Succeeded, true",
    "two lines, true, Succeeded, false",
    "two lines, false, Unknown, false",
    "[1], false, Succeeded, false"
  })
  void aReplyWithNoLengthIsWholeOnlyIfSomethingShowsItsEnd(
      String body, boolean closesProperly, String outcome, boolean mutual) throws Exception {
    tls = mutual ? MUTUAL : ONE_WAY;
    String url = serveTls("127.0.0.1");
    server.script =
        request -> {
          request.write("HTTP/1.0 200 OK\r\nContent-Type: text/plain\r\n\r\n" + body);
          request.socket().close();
        };
    try (var relay = new Relay(server.port(), !closesProperly)) {
      Json tool =
          StandInLeader.tool("read", url.replace(":" + server.port(), ":" + relay.port()), tls);

      assertThat(leader.read(tool, "{}").getClass().getSimpleName()).isEqualTo(outcome);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {MUTUAL, ONE_WAY})
  void aServersGoodbyeEndsItsReplyThoughItsSocketStaysOpen(String field) throws Exception {
    tls = field;
    String url = serveTls("127.0.0.1");
    server.script =
        request -> {
          request.write("HTTP/1.0 200 OK\r\nContent-Type: text/plain\r\n\r\nwhole");
          request.socket().shutdownOutput();
        };

    try (var relay = new Relay(server.port(), false)) {
      relay.staysOpen = true;
      Json tool =
          StandInLeader.tool("write", url.replace(":" + server.port(), ":" + relay.port()), tls);
      assertThat(leader.write(tool, "{}")).isEqualTo(success("\"whole\""));
    }
  }

  private String serveTls(String host) throws IOException {
    var authority = CertificateAuthority.in(directory.resolve("certs"));
    TlsFiles own = authority.issue("tool", List.of());
    TlsFiles client = authority.issue("client", List.of());
    putSecret("ca", Files.readString(client.ca()));
    putSecret("cert", Files.readString(client.cert()));
    putSecret("key", Files.readString(client.key()));
    var builder = SslContextBuilder.forServer(own.cert().toFile(), own.key().toFile());
    var sockets =
        ((JdkSslContext)
                builder.sslProvider(SslProvider.JDK).trustManager(own.ca().toFile()).build())
            .context()
            .getServerSocketFactory();
    var socket = (SSLServerSocket) sockets.createServerSocket(0, 50, InetAddress.getByName(host));
    socket.setNeedClientAuth(tls.equals(MUTUAL));
    socket.setEnabledProtocols(new String[] {protocol});
    server.close();
    server = new ScriptedTool(socket);
    return "https://" + host + ":" + server.port() + "/tool";
  }
}
