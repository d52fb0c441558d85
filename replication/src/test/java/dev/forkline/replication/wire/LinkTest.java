package dev.forkline.replication.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.replication.HostConfig;
import dev.forkline.replication.Member;
import dev.forkline.replication.Witnesses;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.JdkSslContext;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContextBuilder;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkTest {
  private static final Message.Request REQUEST = new Message.Chunk(1, "file", 0, new byte[100_000]);

  @TempDir Path dir;
  private final AtomicInteger handled = new AtomicInteger();
  private final int port = FreePorts.one();

  private HostConfig config(String token, HostConfig.@Nullable Tls tls) {
    return config(token, "test", tls);
  }

  private HostConfig config(String token, @Nullable String cluster, HostConfig.@Nullable Tls tls) {
    return new HostConfig(
        "a", new InetSocketAddress("127.0.0.1", port), dir, token, () -> cluster, tls);
  }

  private Listener listen(HostConfig config) throws IOException {
    var listener = new Listener(config);
    listener.start((_, _) -> new Message.Appended(handled.incrementAndGet()));
    return listener;
  }

  private Message.Reply call(HostConfig as, String node, long timeoutMillis) throws IOException {
    try (var dialer = new ReplicaDialer(as)) {
      return dialer.call(new Member(node, "127.0.0.1:" + port), 0, REQUEST, timeoutMillis);
    }
  }

  private void assertRefused(HostConfig as, String node) {
    int before = handled.get();
    assertThatThrownBy(() -> call(as, node, 30_000)).isInstanceOf(IOException.class);
    assertThat(handled).hasValue(before);
  }

  @Test
  void onlyANodeWithTheTokenThatAsksForThisNodeIsHeard() throws IOException {
    try (var _ = listen(config("token", null))) {
      assertRefused(config("another token", null), "a");
      assertRefused(config("token", null), "b");
      assertRefused(config("token", "another cluster", null), "a");
      assertRefused(config("token", null, null), "a");
      assertThat(call(config("token", null), "a", 30_000)).isEqualTo(new Message.Appended(1));
    }
  }

  @Test
  void withTlsTheCallerNeedsACertificateFromTheAuthority() throws Exception {
    SelfSigned own = selfSigned("ours");
    HostConfig.Tls ours = own.trusting(own);
    try (var _ = listen(config("token", ours))) {
      assertRefused(config("token", null), "a");
      var stranger = selfSigned("other").trusting(own);
      assertRefused(config("token", stranger), "a");
      assertThat(call(config("token", ours), "a", 30_000)).isEqualTo(new Message.Appended(1));
    }
  }

  @Test
  void aNodeIsShutOutOnceTheClusterHasAFormatThatItDoesNotRead() throws IOException {
    var format = new AtomicInteger(HostConfig.NEWEST_FORMAT);
    HostConfig older = config("token", null);
    var newer =
        new HostConfig(
            "a",
            older.bind(),
            dir,
            "token",
            () -> "test",
            null,
            Witnesses.NONE,
            format::get,
            older.tuning());
    var a = new Member("a", "127.0.0.1:" + port);
    try (var _ = listen(newer);
        var dialer = new ReplicaDialer(older)) {
      assertThat(dialer.call(a, 0, REQUEST, 30_000)).isEqualTo(new Message.Appended(1));

      format.incrementAndGet();

      assertThatThrownBy(() -> dialer.call(a, 0, REQUEST, 30_000)).isInstanceOf(IOException.class);
    }
    try (var _ = listen(older)) {
      assertRefused(newer, "a");
    }
    assertThat(handled).hasValue(1);
  }

  @Test
  void aCallToANodeThatHangsEnds() throws IOException {
    var wake = new CompletableFuture<Message.Reply>();
    try (var listener = new Listener(config("token", null))) {
      listener.start((_, _) -> wake.join());
      assertThatThrownBy(() -> call(config("token", null), "a", 200))
          .isInstanceOf(SocketTimeoutException.class);
    } finally {
      wake.complete(new Message.Done());
    }
  }

  private record SelfSigned(Path certificate, Path key) {
    HostConfig.Tls trusting(SelfSigned authority) throws IOException {
      var context =
          (JdkSslContext)
              SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                  .trustManager(authority.certificate().toFile())
                  .sslProvider(SslProvider.JDK)
                  .build();
      return context::context;
    }
  }

  private SelfSigned selfSigned(String name) throws Exception {
    Path store = dir.resolve(name + ".p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    new ProcessBuilder(
            keytool,
            "-genkeypair",
            "-keyalg",
            "EC",
            "-dname",
            "CN=" + name,
            "-storepass",
            "secret",
            "-keystore",
            store.toString())
        .start()
        .waitFor();
    var keys = KeyStore.getInstance(store.toFile(), "secret".toCharArray());
    Path certificate = pem(name + ".crt", "CERTIFICATE", keys.getCertificate("mykey").getEncoded());
    Path key =
        pem(
            name + ".key",
            "PRIVATE KEY",
            keys.getKey("mykey", "secret".toCharArray()).getEncoded());
    return new SelfSigned(certificate, key);
  }

  private Path pem(String file, String label, byte[] der) throws IOException {
    String body = Base64.getMimeEncoder().encodeToString(der);
    return Files.writeString(
        dir.resolve(file),
        "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label));
  }
}
