package dev.forkline.e2e.integration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.e2e.rig.Terse;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A real nginx with a certificate for each site, and the commands of deploy/nginx behind gates. */
final class Nginx {
  /** It signs by the authority only for a site that has been promised a good certificate. */
  private static final String ISSUER =
      """
      #!/usr/bin/env bash
      signer=()
      if rm "$CERTS/$1/good" 2>/dev/null; then signer=(-CA "$SSL_CERT_FILE" -CAkey "$SSL_CERT_FILE"); fi
      openssl req -x509 -newkey ec -pkeyopt group:P-256 -noenc -keyout - -subj "/CN=$1" "${signer[@]}" 2>/dev/null
      """;

  /** A gated step does its work, and keeps its answer until the gate opens. */
  private static final String GATE =
      """
      #!/usr/bin/env bash
      gate="$(dirname "$0")/gates/$FORKLINE_WORKFLOW $FORKLINE_STEP"
      [[ -e $gate.fails ]] && status=5 || { reply=$("$@"); status=$?; }
      touch "$gate.reached"
      while [[ -e $gate.shut ]]; do sleep 0.2; done
      echo "$reply"
      exit $status
      """;

  private final Machine machine;
  private final Path home;
  private final int port = FreePorts.inARow(1);
  private final Map<String, String> variables;

  Nginx(Machine machine, List<String> sites) throws Exception {
    this.machine = machine;
    home = machine.directory;
    variables =
        Map.of(
            "CERTS",
            home + "/certs",
            "ISSUER",
            home + "/issuer",
            "NGINX_PID",
            home + "/nginx.pid",
            "SSL_CERT_FILE",
            home + "/authority.pem",
            "ADDRESS",
            "127.0.0.1:" + port);
    machine.write("issuer", ISSUER);
    machine.write("gate", GATE);
    shell("mkdir gates && chmod +x issuer gate && ./issuer authority >authority.pem");
    var servers = new StringBuilder();
    for (String site : sites) {
      promiseGoodCertificate(site);
      shell("cd certs/%1$s && $ISSUER %1$s >00.pem && ln -s 00.pem current".formatted(site));
      servers.append(
          """
          server { listen 127.0.0.1:%d ssl; server_name %2$s; return 200;
            ssl_certificate certs/%2$s/current; ssl_certificate_key certs/%2$s/current; }
          """
              .formatted(port, site));
    }
    machine.write(
        "nginx.conf",
        """
        user root root; daemon off; pid nginx.pid; error_log stderr; events {}
        http { access_log off; client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
          scgi_temp_path tmp; uwsgi_temp_path tmp; %s }
        """
            .formatted(servers));
    machine.serve(
        machine.command(
            Machine.SERVERS.resolve("nginx/sbin/nginx"),
            "-p",
            home,
            "-c",
            "nginx.conf",
            "-e",
            "stderr"));
    machine.until("nginx serves", () -> served(sites.getFirst()).path("trusted").asBoolean());
  }

  private Machine.Result shell(String script) throws Exception {
    ProcessBuilder command = machine.command("bash", "-c", script);
    command.environment().putAll(variables);
    return machine.run(command);
  }

  /** Only the next one. */
  void promiseGoodCertificate(String site) throws IOException {
    machine.write("certs/" + site + "/good", "");
  }

  /** As curl judges it. {@code first} says whether it is the one that the site began with. */
  JsonNode served(String site) throws Exception {
    String curl =
        "curl -s --noproxy '*' --cacert authority.pem --resolve %1$s:%2$d:127.0.0.1 https://%1$s:%2$d"
            .formatted(site, port);
    String pinned =
        "openssl x509 -pubkey -noout <certs/%s/00.pem >first.pem && %s --pinnedpubkey first.pem"
            .formatted(site, curl);
    return Terse.json(
        "{trusted: %s, first: %s}", shell(curl).exit() == 0, shell(pinned).exit() == 0);
  }

  Path gate(String workflow, String step, String state) {
    return home.resolve("gates/" + workflow + " " + step + "." + state);
  }

  /** What a person would find of a write: its reply, if it was made. */
  Optional<String> receipt(String site, String key) throws IOException {
    Path file = home.resolve("certs/" + site + "/" + key + ".done");
    return Files.exists(file) ? Optional.of(Files.readString(file)) : Optional.empty();
  }

  /** For a pool's worker. */
  JsonNode commands() {
    ObjectNode all = JsonNodeFactory.instance.objectNode();
    for (String verb : List.of("served", "issue", "issued", "use")) {
      ObjectNode command =
          all.putObject(verb + "-certificate")
              .put("effect", verb.endsWith("ed") ? "read" : "write")
              .put("at_once", 64);
      command
          .putArray("run")
          .add(home + "/gate")
          .add(Machine.ROOT + "/deploy/nginx/certificate.sh")
          .add(verb);
      command.putArray("failed").add(5);
      variables.forEach(command.putObject("env")::put);
    }
    return all;
  }
}
