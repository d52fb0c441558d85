package dev.forkline.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.cli.local.ClusterFile;
import dev.forkline.client.Cluster;
import dev.forkline.transport.ClusterTokens;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which cluster to talk to. An option beats a variable. */
public final class ConnectionOptions {
  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A cluster that `up` started. Or set FORKLINE_DIR.")
  @Nullable Path directory;

  @Option(
      names = "--address",
      paramLabel = "URL",
      split = ",",
      description = "Coordinators, tried in turn. Or set FORKLINE_ADDRESS.")
  List<String> addresses = List.of();

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description = "Other users can see this in `ps`, so prefer FORKLINE_TOKEN.")
  @Nullable String token;

  @Option(names = "--token-file", paramLabel = "FILE", description = "A file with the token.")
  @Nullable Path tokenFile;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "The cluster's ca.pem. Or set FORKLINE_CA.")
  @Nullable Path authority;

  @Option(
      names = "--retry-for",
      paramLabel = "TIME",
      defaultValue = "15s",
      description = "How long to try a cluster that does not answer. Default: ${DEFAULT-VALUE}.")
  Duration patience;

  /**
   * Sets up HTTP and JSON on other cores while the command line is read. It connects to nothing.
   */
  public static void preload() {
    Thread.ofPlatform()
        .daemon()
        .start(() -> Cluster.at(List.of(URI.create("http://localhost")), "unused").close());
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              var _ = System.getLogger("forkline"); // The HTTP client's first one opens every jar.
              var _ = BigDecimal.valueOf(0); // Any JSON parser needs its tables.
            });
  }

  /** Whether an option, and not only a variable, names a cluster. */
  public boolean isGiven() {
    return directory != null || !addresses.isEmpty();
  }

  /** The coordinators that the options name, and the cluster.json of a local cluster. */
  private record Target(List<URI> nodes, JsonNode file) {}

  public Cluster open() throws IOException {
    Target target = target();
    return open(target.nodes(), token(target));
  }

  /** With this token, whatever the options and variables say. */
  public Cluster open(List<URI> nodes, String bearer) throws IOException {
    return new Cluster(nodes, bearer, patience, authority == null ? null : trust(authority));
  }

  public List<URI> nodes() throws IOException {
    return target().nodes();
  }

  /** Whether an option or a variable gives a token, which beats a sign-in. */
  public boolean hasOwnToken() throws IOException {
    return ownToken(target().file()).isPresent();
  }

  private Target target() throws IOException {
    if (authority == null) {
      authority = variable("FORKLINE_CA").map(Path::of).orElse(null);
    }
    boolean named = isGiven();
    List<String> urls =
        named
            ? addresses
            : variable("FORKLINE_ADDRESS").map(list -> List.of(list.split(","))).orElse(List.of());
    Path local =
        named || !urls.isEmpty() ? directory : variable("FORKLINE_DIR").map(Path::of).orElse(null);
    if (local == null && urls.isEmpty()) {
      throw new IllegalArgumentException("Name a cluster, with --dir D or with --address URL.");
    }
    JsonNode file = local == null ? NullNode.getInstance() : ClusterFile.read(local);
    List<URI> nodes =
        urls.isEmpty() ? ClusterFile.apis(file) : urls.stream().map(this::url).toList();
    return new Target(nodes, file);
  }

  private String token(Target target) throws IOException {
    Optional<String> own = ownToken(target.file());
    return (own.isPresent() ? own : SavedLogins.of(target.nodes()))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "Give a token, in FORKLINE_TOKEN or with --token-file. Or sign in with `forkline login`."));
  }

  private Optional<String> ownToken(JsonNode clusterFile) throws IOException {
    if (token != null) {
      return Optional.of(token);
    }
    if (tokenFile != null) {
      return Optional.of(new ClusterTokens(Files.readString(tokenFile)).presented());
    }
    return Optional.ofNullable(clusterFile.path("token").textValue())
        .or(() -> variable("FORKLINE_TOKEN"));
  }

  /** Without a scheme, the token goes in the clear only to this machine. */
  private URI url(String address) {
    String text = address.strip();
    boolean plain =
        authority == null && text.matches("(localhost|127(\\.[0-9]+){3}|\\[::1])(:.*)?");
    URI url = URI.create(text.contains("://") ? text : (plain ? "http://" : "https://") + text);
    if (url.getHost() == null || !url.getScheme().matches("https?")) {
      throw new IllegalArgumentException(address + " is not an address like https://host:7400.");
    }
    return url;
  }

  private static SSLContext trust(Path pem) throws IOException {
    try (InputStream in = Files.newInputStream(pem)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        trusted.setCertificateEntry("ca" + trusted.size(), each);
      }
      var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      managers.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, managers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(pem + " is not a PEM certificate.", e);
    }
  }

  static Optional<String> variable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
  }
}
