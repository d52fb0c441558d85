package dev.forkline.testkit;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** SeaweedFS on loopback, with one bucket. It checks the signature of each request. */
public final class S3Server implements AutoCloseable {
  public static final String BUCKET = "backups";

  /** Every test's JVM has these, so that no client looks for credentials anywhere else. */
  public static final Map<String, String> CREDENTIALS =
      Map.of(
          "AWS_ACCESS_KEY_ID", "forkline-test",
          "AWS_SECRET_ACCESS_KEY", "forkline-test-secret",
          "AWS_REGION", "us-east-1",
          "AWS_EC2_METADATA_DISABLED", "true");

  private static final Path PROGRAM =
      Path.of("../target/servers/seaweedfs/bin/weed").toAbsolutePath().normalize();
  private static final List<String> PARTS = List.of("master", "volume", "filer", "s3");
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final int firstPort = FreePorts.inARow(2 * PARTS.size());
  private final Path directory;
  private final Process process;

  public S3Server(Path directory) throws IOException, InterruptedException {
    if (!System.getenv().entrySet().containsAll(CREDENTIALS.entrySet())) {
      throw new IllegalStateException("Run this with bin/test or Maven, which set " + CREDENTIALS);
    }
    this.directory = Files.createDirectories(directory);
    process = start();
    try {
      makeBucket();
    } catch (IOException | InterruptedException e) {
      close();
      throw e;
    }
  }

  public String endpoint() {
    return "http://127.0.0.1:" + portOf("s3");
  }

  private Process start() throws IOException {
    var server =
        new ProcessBuilder(
            PROGRAM.toString(),
            "server",
            "-dir=.",
            "-ip=127.0.0.1",
            "-filer",
            "-s3",
            "-s3.port.iceberg=0",
            "-s3.localSocket=s3.sock",
            "-filer.localSocket=filer.sock",
            "-master.telemetry=false",
            "-master.peers=none",
            "-master.volumeSizeLimitMB=1024",
            "-volume.max=100",
            "-volume.minFreeSpace=0");
    for (String part : PARTS) {
      server.command().add("-%s.port=%d".formatted(part, portOf(part)));
      server.command().add("-%s.port.grpc=%d".formatted(part, portOf(part) + 1));
    }
    // It takes the credentials in its environment for its only user's.
    return server
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("log").toFile())
        .start();
  }

  /** A bucket is a folder of the filer, which takes a file in it once all its parts are up. */
  private void makeBucket() throws IOException, InterruptedException {
    String file = "http://127.0.0.1:%d/buckets/%s/ready".formatted(portOf("filer"), BUCKET);
    Instant until = Instant.now().plus(PATIENCE);
    while (statusOf("PUT", file) != HttpURLConnection.HTTP_CREATED
        || statusOf("GET", endpoint() + "/status") != HttpURLConnection.HTTP_OK) {
      if (!process.isAlive() || Instant.now().isAfter(until)) {
        throw new IOException("SeaweedFS did not start. See " + directory.resolve("log"));
      }
      Thread.sleep(100);
    }
  }

  private static int statusOf(String method, String url) {
    try {
      var request = (HttpURLConnection) URI.create(url).toURL().openConnection();
      request.setRequestMethod(method);
      request.setReadTimeout((int) PATIENCE.toMillis());
      if (method.equals("PUT")) {
        request.setDoOutput(true);
        request.getOutputStream().write(new byte[4096]);
      }
      return request.getResponseCode();
    } catch (IOException notYet) {
      return 0;
    }
  }

  private int portOf(String part) {
    return firstPort + 2 * PARTS.indexOf(part);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
