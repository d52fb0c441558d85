package dev.forkline.bench.tools;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A tool server in a process of its own. */
public record ToolProcess(Process process, String url) implements AutoCloseable {

  /** An {@code attached} server ends with this process, however that ends. */
  public static ToolProcess start(boolean attached) throws IOException {
    return start("127.0.0.1", 0, attached);
  }

  static ToolProcess start(String host, int port, boolean attached) throws IOException {
    var command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Xmx2g",
            // A tool's pauses count as the engine's gaps. In this much room, they are rare.
            "-XX:+UseParallelGC",
            "-Xmn768m",
            "-XX:MetaspaceSize=128m",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+IgnoreUnrecognizedVMOptions", // Only Linux has the next.
            "-XX:+UseTransparentHugePages",
            "-Dio.netty.leakDetection.level=disabled",
            "-cp",
            System.getProperty("java.class.path"),
            ToolsCommand.class.getName(),
            "--host=" + host,
            "--port=" + port,
            "--attached=" + attached);
    // A server that outlives us must not hold on to the pipe or terminal that we write to.
    var errors = attached ? ProcessBuilder.Redirect.INHERIT : ProcessBuilder.Redirect.DISCARD;
    var process = new ProcessBuilder(command).redirectError(errors).start();
    var url = process.inputReader().lines().filter(line -> line.startsWith("http://")).findFirst();
    return new ToolProcess(
        process, url.orElseThrow(() -> new IOException("the tool server did not start")));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
