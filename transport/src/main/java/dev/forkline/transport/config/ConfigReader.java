package dev.forkline.transport.config;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Durations;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.runbook.tool.Destination;
import dev.forkline.runbook.tool.HostPattern;
import dev.forkline.transport.Address;
import dev.forkline.transport.ClusterTokens;
import dev.forkline.transport.WorkerToken;
import dev.forkline.transport.certs.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one config file, and gathers all its mistakes. */
final class ConfigReader {
  private static final Pattern SIZE = Pattern.compile("([1-9][0-9]{0,5}) ?([MGT])iB");
  private static final String WORKER_SECRETS = "worker_token_file";
  private static final int MAX_WORKER_SECRETS = 64;
  private static final Address DEFAULT_API = Address.parse("7400");
  private static final Address DEFAULT_LISTEN = Address.parse("7401");

  private static final Pattern PUBLIC_URL =
      Pattern.compile("(?=.{1,1000}$)https?://[\\w.:\\[\\]-]+(/" + Names.PATH_TEXT + ")?");

  private final Path file;
  private final boolean local;
  private final JsonNode root;
  private final Set<String> known = new LinkedHashSet<>();
  private final List<String> mistakes = new ArrayList<>();
  private final Set<Address> exposed = new LinkedHashSet<>();

  /** The files that a config names are looked at only if it is {@code local}. */
  ConfigReader(Path file, boolean local, Map<String, String> environment) {
    this.file = file;
    this.local = local;
    try {
      var source = new SourceFile(file.toString(), Files.readAllBytes(file));
      root = new Variables(environment, this::mistake).putInto(Documents.readValue(source).tree());
    } catch (IOException e) {
      throw new IllegalArgumentException(file + ": cannot read this config file", e);
    }
  }

  NodeConfig read() {
    requireNoMistakes(); // A field that lacks its variable would be blamed twice.
    String role = text("role", "");
    if (!role.equals("worker") && !role.equals("coordinator")) {
      throw new IllegalArgumentException(file + ": \"role\" must be coordinator or worker");
    }
    boolean worker = role.equals("worker");
    boolean pooled = worker && !field("connect").isMissingNode();
    var config =
        new NodeConfig(
            name("id", worker && !root.has("id") ? hostName() : ""),
            place("region", NodeConfig.DEFAULT_REGION),
            place("zone", "default"),
            pooled ? List.of() : coordinators(),
            token(role),
            pooled ? null : tls(),
            pooled ? workerOfPool() : worker ? worker() : coordinator());
    if (pooled && local && !config.token().isBlank() && !WorkerToken.isIn(config.token())) {
      mistake("token", "must be a pool's. `forkline pool create` makes one");
    }
    checkWhole(config, pooled ? "pool's worker" : role);
    requireNoMistakes();
    return config;
  }

  private void requireNoMistakes() {
    if (!mistakes.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", mistakes));
    }
  }

  private void checkWhole(NodeConfig config, String role) {
    if (role.equals("worker") && config.coordinators().isEmpty()) {
      mistake(
          "coordinators",
          "must list at least one address. A pool's worker has \"connect\" instead");
    }
    if (config.duties() instanceof NodeConfig.Coordinator duties
        && !Collections.disjoint(duties.workerSecrets(), ClusterTokens.linesOf(config.token()))) {
      mistake(WORKER_SECRETS, "has the cluster's token. Give the workers a secret of their own");
    }
    if (config.tls() == null && !exposed.isEmpty()) {
      mistake(
          "tls",
          "is required, because %s is not on loopback. `forkline certs` makes the files"
              .formatted(exposed.iterator().next()));
    }
    for (var field : root.properties()) {
      if (!known.contains(field.getKey())) {
        mistake(
            field.getKey(),
            "is not a field of a %s. Its fields are %s".formatted(role, String.join(", ", known)));
      }
    }
  }

  private NodeConfig.Worker worker() {
    List<HostPattern> linkLocal = hosts("link_local");
    if (!linkLocal.stream().allMatch(HostPattern::namesLinkLocal)) {
      mistake("link_local", "must list link-local addresses or blocks, such as 169.254.10.0/24");
    }
    return new NodeConfig.Worker(
        directory("secrets"),
        number("count", 1, 1_000),
        directory("locks"),
        health(),
        linkLocal,
        null);
  }

  private NodeConfig.Worker workerOfPool() {
    JsonNode connect = field("connect");
    if (!connect.isArray() || connect.isEmpty()) {
      mistake("connect", "must list addresses of the API, such as [https://forkline.example.com]");
    }
    JsonNode tls = field("tls");
    if (tls.size() > 1) {
      mistake("tls", "has only the field ca, since a pool's worker proves itself by its token");
    }
    var pool =
        new PoolConfig(
            connect.valueStream().map(this::apiAddress).toList(),
            tls.isMissingNode() ? null : pem(tls, "ca"),
            hosts("allow"),
            new CommandsReader(path("."), this::mistake).read(field("commands")));
    List<HostPattern> linkLocal =
        pool.allow().stream().filter(HostPattern::namesLinkLocal).toList();
    return new NodeConfig.Worker(
        directory("secrets"), number("count", 1, 1_000), null, health(), linkLocal, pool);
  }

  private URI apiAddress(JsonNode value) {
    try {
      var url = new URI(value.asText().replaceFirst("/+$", ""));
      Destination to = Destination.of(url);
      if (url.getRawUserInfo() != null || url.getRawQuery() != null || url.getFragment() != null) {
        mistake("connect", "takes no user, query or fragment");
      } else if (!to.tls() && !new Address(to.host(), to.port()).isLoopback()) {
        mistake("connect", "must use https for %s, which is not on loopback".formatted(to.host()));
      }
      return url;
    } catch (URISyntaxException | IllegalArgumentException e) {
      mistake("connect", "has %s, which is not an https:// address".formatted(value));
      return URI.create("");
    }
  }

  private List<HostPattern> hosts(String name) {
    JsonNode list = field(name);
    if (!list.isArray() && !list.isMissingNode()) {
      mistake(name, "must be a list");
    }
    var patterns = new ArrayList<HostPattern>();
    for (JsonNode item : list) {
      HostPattern pattern = item.isTextual() ? HostPattern.parse(item.asText()) : null;
      if (pattern == null) {
        mistake(name, "has %s, which is no name, *.domain, address or CIDR block".formatted(item));
      } else {
        patterns.add(pattern);
      }
    }
    return List.copyOf(patterns);
  }

  /** It tells nothing of any call, so it needs no TLS. */
  private @Nullable Address health() {
    JsonNode value = field("health");
    try {
      return value.isMissingNode() ? null : Address.parse(value.asText());
    } catch (IllegalArgumentException e) {
      mistake("health", "is wrong: " + e.getMessage());
      return null;
    }
  }

  private String hostName() {
    try {
      String name = InetAddress.getLocalHost().getHostName();
      return NodeConfig.NAME.matcher(name).matches() ? name : name.split("\\.", -1)[0];
    } catch (UnknownHostException _) {
      mistake("id", "must be given, since this host's name does not resolve");
      return "unknown";
    }
  }

  private @Nullable Path directory(String name) {
    String given = text(name, "");
    Path directory = given.isEmpty() ? null : path(given);
    if (directory != null && !Files.isDirectory(directory)) {
      mistake(name, "names " + directory + ", which is not a directory");
    }
    return directory;
  }

  private NodeConfig.Coordinator coordinator() {
    Address listen = address("listen", DEFAULT_LISTEN);
    Address advertise = address("advertise", listen);
    if (advertise.isWildcard()) {
      mistake("advertise", "must say where other nodes reach this one: " + advertise + " does not");
    }
    String data = text("data", "");
    if (data.isEmpty()) {
      mistake("data", "must name this coordinator's directory");
    }
    return new NodeConfig.Coordinator(
        listen,
        advertise,
        address("replication", new Address(listen.host(), listen.port() + 1)),
        address("api", DEFAULT_API),
        path(data),
        number("shards", 0, NodeConfig.MAX_SHARDS),
        number("replicas", 0, 5),
        duration("history"),
        size("disk_budget"),
        duration("replace_after"),
        flag("witness"),
        workerSecrets(),
        field("oidc").isMissingNode() ? null : OidcConfig.read(field("oidc"), this::mistake),
        publicUrl());
  }

  private String publicUrl() {
    String url = text("public_url", "");
    if (!url.isEmpty() && !PUBLIC_URL.matcher(url).matches()) {
      mistake(
          "public_url",
          "must be an http:// or https:// address of at most 1,000 characters, with no user, query or fragment");
    }
    return url.replaceFirst("/+$", "");
  }

  private List<String> workerSecrets() {
    String given = text(WORKER_SECRETS, "");
    if (!root.has(WORKER_SECRETS) || !local) {
      return List.of();
    }
    String text = secretIn(WORKER_SECRETS, path(given));
    List<String> secrets = ClusterTokens.linesOf(text);
    if (WorkerToken.isIn(text)) {
      mistake(
          WORKER_SECRETS,
          "has a token from `forkline token create`, which only its workers need. Make a secret, as with `openssl rand -hex 24`");
    } else if (secrets.size() > MAX_WORKER_SECRETS) {
      mistake(WORKER_SECRETS, "may have at most %d secrets".formatted(MAX_WORKER_SECRETS));
    }
    return secrets;
  }

  private boolean flag(String name) {
    JsonNode value = Variables.asLiteral(field(name));
    if (!value.isBoolean() && !value.isMissingNode()) {
      mistake(name, "must be true or false" + aboutText(value));
    }
    return value.booleanValue();
  }

  private long duration(String name) {
    JsonNode value = field(name);
    try {
      if (value.isMissingNode() || Durations.parseMillis(value.asText()) > 0) {
        return value.isMissingNode() ? 0 : Durations.parseMillis(value.asText());
      }
    } catch (IllegalArgumentException notADuration) {
      // Reported below, like a duration of zero.
    }
    mistake(name, "must be a duration above zero, such as 7d");
    return 0;
  }

  private long size(String name) {
    JsonNode value = field(name);
    Matcher size = SIZE.matcher(value.asText());
    if (size.matches()) {
      return Long.parseLong(size.group(1)) << (20 + 10 * "MGT".indexOf(size.group(2)));
    }
    if (!value.isMissingNode()) {
      mistake(name, "must be a whole number of MiB, GiB or TiB, such as 20GiB");
    }
    return 0;
  }

  private List<Address> coordinators() {
    JsonNode list = field("coordinators");
    if (!list.isArray() && !list.isMissingNode()) {
      mistake("coordinators", "must be a list of addresses");
    }
    return list.valueStream().map(item -> parse("coordinators", item)).toList();
  }

  private String token(String role) {
    String token = tokenText();
    if (!WorkerToken.isIn(token)) {
      return token;
    }
    if (!role.equals("worker")) {
      mistake("token", "is a worker's, and a coordinator needs the cluster's");
    }
    try {
      WorkerToken.parse(token);
    } catch (IllegalArgumentException e) {
      mistake(
          "token",
          "is not one whole token. Give a worker only what `forkline token create` has printed");
    }
    return token;
  }

  private String tokenText() {
    String token = text("token", "");
    String tokenFile = text("token_file", "");
    if (token.isBlank() == tokenFile.isEmpty()) {
      mistake("token", "or \"token_file\" must be given, and not both");
    } else if (local && !tokenFile.isEmpty()) {
      token = secretIn("token_file", path(tokenFile));
    } else if (!Variables.isMisspeltIn(field("token"))) { // That has been said.
      refuseGuessable("token", token);
    }
    return token;
  }

  /** Whether they come from the config, a variable or a file. */
  private void refuseGuessable(String field, String secrets) {
    List<String> lines = ClusterTokens.linesOf(secrets);
    if (lines.stream().anyMatch(line -> line.startsWith("#"))) {
      mistake(field, "has a line that starts with #. Each is a secret, so take comments out");
    } else if (lines.stream().anyMatch(Variables::isUnfilled)) {
      mistake(field, "has a line that looks like a variable. Put the secret itself there");
    }
  }

  private String secretIn(String field, Path secrets) {
    try {
      String text = Files.readString(secrets).replace("\uFEFF", "").strip();
      if (text.isEmpty()) {
        mistake(field, "names " + secrets + ", which is empty");
      }
      refuseGuessable(field, text);
      return text;
    } catch (IOException e) {
      mistake(field, "names " + secrets + ", which cannot be read as UTF-8 text");
      return "";
    }
  }

  private @Nullable TlsFiles tls() {
    JsonNode tls = field("tls");
    if (tls.isMissingNode()) {
      return null;
    }
    if (tls.size() > 3) {
      mistake("tls", "has only the fields ca, cert and key");
    }
    return new TlsFiles(pem(tls, "ca"), pem(tls, "cert"), pem(tls, "key"));
  }

  private Path pem(JsonNode tls, String name) {
    Path pem = path(tls.path(name).asText());
    if (!tls.path(name).isTextual()) {
      mistake("tls." + name, "must name a PEM file");
    } else if (local && !(Files.isRegularFile(pem) && Files.isReadable(pem))) {
      mistake("tls." + name, "names " + pem + ", which cannot be read");
    }
    return pem;
  }

  private Address address(String name, Address fallback) {
    JsonNode value = field(name);
    return value.isMissingNode() ? fallback : parse(name, value);
  }

  private Address parse(String name, JsonNode value) {
    try {
      Address address = Address.parse(value.asText());
      if (!address.isLoopback()) {
        exposed.add(address);
      }
      return address;
    } catch (IllegalArgumentException e) {
      mistake(name, "is wrong: " + e.getMessage());
      return DEFAULT_LISTEN;
    }
  }

  private String name(String name, String fallback) {
    String value = text(name, fallback);
    if (!NodeConfig.NAME.matcher(value).matches()) {
      mistake(name, "must be a name of 1 to 63 letters, digits, dots, dashes and underscores");
    }
    return value;
  }

  /** Kubernetes gives an empty variable for a label that a pod lacks. */
  private String place(String name, String fallback) {
    JsonNode value = field(name);
    return Variables.gave(value) && value.asText().isEmpty() ? fallback : name(name, fallback);
  }

  private static String aboutText(JsonNode value) {
    if (Variables.gave(value)) {
      return ", which its variable is not";
    }
    return value.isTextual() ? ", without quotes" : "";
  }

  private int number(String name, int fallback, int max) {
    JsonNode value = Variables.asLiteral(field(name));
    if (value.isMissingNode()) {
      return fallback;
    }
    if (!value.isIntegralNumber() || value.asDouble() < 1 || value.asDouble() > max) {
      mistake(name, "must be a whole number from 1 to " + max + aboutText(value));
    }
    return value.asInt();
  }

  private String text(String name, String fallback) {
    JsonNode value = field(name);
    if (!value.isTextual() && !value.isMissingNode()) {
      mistake(name, "must be text. Put it in quotes");
    } else if (Variables.isMisspeltIn(value)) {
      mistake(name, "looks like a variable, but only the form ${env:NAME} is filled in");
    }
    return value.asText(fallback);
  }

  private JsonNode field(String name) {
    known.add(name);
    return root.path(name);
  }

  private Path path(String text) {
    return file.toAbsolutePath().resolveSibling(text).normalize();
  }

  private void mistake(String field, String what) {
    mistakes.add("%s: \"%s\" %s".formatted(file, field, what));
  }
}
