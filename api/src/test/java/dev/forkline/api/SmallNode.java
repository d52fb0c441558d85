package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** A {@link Rig} in a process of its own, which exits if its small heap runs out. */
final class SmallNode implements AutoCloseable {
  private static final String READY = "It serves at ";

  final int port;

  /** A namespace with the rig's tools. */
  final Client team;

  private final Process process;
  private final Path log;

  SmallNode(Path directory) throws IOException {
    log = directory.resolve("node.log");
    process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx256m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseG1GC",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                SmallNode.class.getName())
            .redirectError(log.toFile())
            .start();
    String base =
        process
            .inputReader(UTF_8)
            .lines()
            .filter(line -> line.startsWith(READY))
            .findFirst()
            .orElseThrow(() -> new IOException("The node did not start."))
            .substring(READY.length());
    team = new Client(base, Rig.ROOT_TOKEN);
    port = URI.create(base).getPort();
  }

  /** Serves until its input ends, as it does when the test's process dies. */
  public static void main(String[] arguments) throws IOException {
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (_, failure) -> {
              LoggerFactory.getLogger(SmallNode.class).error("The node has failed", failure);
              Runtime.getRuntime().halt(1);
            });
    Rig rig = Rig.shared();
    System.out.println(READY + rig.namespace().base());
    System.in.readAllBytes();
    System.exit(0);
  }

  void assertAlive() {
    assertThat(process.isAlive()).as(() -> "the node lives; its log is\n" + logged()).isTrue();
  }

  private String logged() {
    try {
      return Files.readString(log);
    } catch (IOException e) {
      return e.toString();
    }
  }

  @Override
  public void close() throws IOException {
    process.getOutputStream().close();
    process.onExit().completeOnTimeout(process, 1, TimeUnit.MINUTES).join().destroyForcibly();
  }
}
