package dev.forkline.e2e.integration;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs a pod's one container as a process under bubblewrap, by its spec: its command, variables,
 * volumes and probes. Its image is this build, laid out as the Dockerfile does.
 */
final class Pod {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\((\\w+)\\)");
  private static final Pattern LABEL = Pattern.compile("metadata\\.labels\\['(.*)']");

  final String name;
  private final Machine machine;
  private final Kubernetes api;
  private final PodNetwork.Place outside;
  private final PodNetwork.Place place;
  private final JsonNode pod;
  private final JsonNode container;
  private final Path directory;
  private final Map<String, Path> volumes = new HashMap<>();
  private final Map<String, JsonNode> projected = new HashMap<>();
  private final Process process;

  Pod(Machine machine, Kubernetes api, PodNetwork network, Path hosts, JsonNode pod)
      throws Exception {
    this.machine = machine;
    this.api = api;
    this.pod = pod;
    name = pod.at("/metadata/name").asText();
    container = pod.at("/spec/containers/0");
    directory = machine.directory.resolve("pods/" + name + "-" + pod.at("/metadata/uid").asText());
    outside = network.outside;
    place = network.add();
    for (JsonNode volume : pod.at("/spec/volumes")) {
      volumes.put(volume.path("name").asText(), Files.createDirectories(placeOf(volume)));
    }
    project();
    Path exec = machine.write("exec/" + name, "exec " + quoted(sandbox(hosts)) + " \"$@\"\n");
    var command = new ArrayList<Object>(List.of("sh", exec));
    container.path("command").forEach(word -> command.add(word.asText()));
    process =
        machine
            .command(command.toArray())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(directory.resolve("log").toFile()))
            .start();
  }

  String address() {
    return place.address();
  }

  String log() throws IOException {
    return Files.readString(directory.resolve("log"));
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** Null if it has no such probe. */
  @Nullable JsonNode probe(String kind) {
    return container.get(kind + "Probe");
  }

  /** As a kubelet asks: with no token, and trusting any certificate. */
  boolean passes(JsonNode probe) throws IOException, InterruptedException {
    JsonNode get = probe.path("httpGet");
    JsonNode port =
        container
            .path("ports")
            .valueStream()
            .filter(it -> it.path("name").equals(get.path("port")))
            .findFirst()
            .orElseThrow();
    String url =
        "%s://%s:%s%s"
            .formatted(
                get.path("scheme").asText(),
                address(),
                port.path("containerPort"),
                get.path("path").asText());
    List<Object> curl =
        outside.enter("curl", "-fsk", "--noproxy", "*", "-m", probe.path("timeoutSeconds"), url);
    return machine.command(curl.toArray()).redirectOutput(Redirect.DISCARD).start().waitFor() == 0;
  }

  /** Returns false if its grace period ended first. */
  boolean stop() throws InterruptedException {
    Instant end = Instant.now().plusSeconds(pod.at("/spec/terminationGracePeriodSeconds").asLong());
    Thread.sleep(Duration.ofSeconds(container.at("/lifecycle/preStop/sleep/seconds").asLong()));
    process.children().forEach(ProcessHandle::destroy);
    boolean inTime = process.waitFor(Duration.between(Instant.now(), end));
    kill();
    return inTime;
  }

  void kill() throws InterruptedException {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly().waitFor();
    place.holder().destroyForcibly();
  }

  /** Brings each Secret and ConfigMap up to date as a kubelet does, by swapping one link. */
  void project() throws IOException, InterruptedException {
    for (JsonNode volume : pod.at("/spec/volumes")) {
      boolean secret = volume.has("secret");
      if (secret || volume.has("configMap")) {
        JsonNode source =
            api.find(
                pathOf(
                    secret
                        ? "secrets/" + volume.at("/secret/secretName").asText()
                        : "configmaps/" + volume.at("/configMap/name").asText()));
        JsonNode data = source == null ? null : source.path("data");
        if (data != null && !data.equals(projected.put(volume.path("name").asText(), data))) {
          write(placeOf(volume), data, secret);
        }
      }
    }
  }

  private static void write(Path volume, JsonNode data, boolean base64) throws IOException {
    Path version = Files.createTempDirectory(volume, "..");
    for (var entry : data.properties()) {
      Path file = version.resolve(entry.getKey());
      if (base64) {
        Files.write(file, Base64.getDecoder().decode(entry.getValue().asText()));
      } else {
        Files.writeString(file, entry.getValue().asText());
      }
      if (Files.notExists(volume.resolve(entry.getKey()), LinkOption.NOFOLLOW_LINKS)) {
        Files.createSymbolicLink(volume.resolve(entry.getKey()), Path.of("..data", entry.getKey()));
      }
    }
    Path link = Files.createSymbolicLink(volume.resolve("..data_tmp"), version.getFileName());
    Files.move(link, volume.resolve("..data"), ATOMIC_MOVE);
  }

  private Path placeOf(JsonNode volume) throws IOException, InterruptedException {
    if (!volume.has("persistentVolumeClaim")) {
      return directory.resolve("volumes/" + volume.path("name").asText());
    }
    String claim = volume.at("/persistentVolumeClaim/claimName").asText();
    return machine.directory.resolve(
        "volumes/"
            + api.get(pathOf("persistentvolumeclaims/" + claim)).at("/spec/volumeName").asText());
  }

  private String pathOf(String object) {
    return "/api/v1/namespaces/" + pod.at("/metadata/namespace").asText() + "/" + object;
  }

  private List<Object> sandbox(Path hosts) {
    List<Object> words = place.enter("bwrap", "--unshare-user", "--unshare-pid", "--as-pid-1");
    words.addAll(List.of("--uid", pod.at("/spec/securityContext/runAsUser"), "--chdir", "/"));
    words.addAll(List.of("--proc", "/proc", "--dev", "/dev", "--clearenv"));
    words.addAll(List.of("--tmpfs", "/dev/shm"));
    words.addAll(List.of("--ro-bind", hosts.resolveSibling("resolv.conf"), "/etc/resolv.conf"));
    String java = System.getProperty("java.home");
    for (String system : List.of("/usr", "/bin", "/lib", "/lib64", "/sys", java)) {
      words.addAll(List.of("--ro-bind-try", system, system));
    }
    words.addAll(List.of("--ro-bind", hosts, "/etc/hosts"));
    words.addAll(List.of("--ro-bind", Machine.ROOT.resolve("bin"), "/opt/forkline/bin"));
    words.addAll(List.of("--ro-bind", Machine.ROOT.resolve("target/lib"), "/opt/forkline/lib"));
    for (JsonNode mount : container.path("volumeMounts")) {
      words.add(mount.path("readOnly").asBoolean() ? "--ro-bind" : "--bind");
      words.add(volumes.get(mount.path("name").asText()));
      words.add(mount.path("mountPath").asText());
    }
    if (container.at("/securityContext/readOnlyRootFilesystem").asBoolean()) {
      words.addAll(List.of("--remount-ro", "/"));
    }
    var variables =
        new LinkedHashMap<>(Map.of("JAVA_HOME", java, "PATH", "/opt/forkline/bin:/usr/bin"));
    container
        .path("env")
        .forEach(it -> variables.put(it.path("name").asText(), value(it, variables)));
    variables.forEach((variable, value) -> words.addAll(List.of("--setenv", variable, value)));
    return words;
  }

  private String value(JsonNode variable, Map<String, String> earlier) {
    if (variable.has("value")) {
      return VARIABLE
          .matcher(variable.path("value").asText())
          .replaceAll(
              use -> Matcher.quoteReplacement(earlier.getOrDefault(use.group(1), use.group())));
    }
    String resource = variable.at("/valueFrom/resourceFieldRef/resource").asText();
    if (!resource.isEmpty()) {
      return container.at("/resources/" + resource.replace('.', '/')).asText(); // Whole cores only.
    }
    String field = variable.at("/valueFrom/fieldRef/fieldPath").asText();
    Matcher label = LABEL.matcher(field);
    return label.matches()
        ? pod.at("/metadata/labels").path(label.group(1)).asText()
        : pod.at("/" + field.replace('.', '/')).asText();
  }

  private static String quoted(List<Object> words) {
    return words.stream()
        .map(word -> "'" + word.toString().replace("'", "'\\''") + "'")
        .collect(joining(" "));
  }
}
