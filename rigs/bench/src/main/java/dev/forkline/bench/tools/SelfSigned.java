package dev.forkline.bench.tools;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PfxOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A key for one host, with its certificate as PEM, made by the JDK's keytool. */
record SelfSigned(PfxOptions key, String certificate) {
  private static final String PASSWORD = "simulated";

  static SelfSigned make(String host) throws IOException {
    var store = Files.createTempDirectory("forkline-tools").resolve("key.p12");
    try {
      var name = (host.matches("[0-9.]+|.*:.*") ? "san=ip:" : "san=dns:") + host;
      keytool(
          store,
          "-genkeypair",
          "-keyalg",
          "EC",
          "-startdate",
          "-1d",
          "-dname",
          "CN=tools",
          "-ext",
          name);
      var key =
          new PfxOptions().setPassword(PASSWORD).setValue(Buffer.buffer(Files.readAllBytes(store)));
      return new SelfSigned(key, keytool(store, "-exportcert", "-rfc"));
    } finally {
      Files.deleteIfExists(store);
      Files.delete(store.getParent());
    }
  }

  private static String keytool(Path store, String... arguments) throws IOException {
    var command = new ArrayList<>(List.of(arguments));
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-keystore", store.toString(), "-storepass", PASSWORD));
    var process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    var said = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("keytool failed: " + said);
    }
    return said;
  }
}
