package dev.forkline.cli.access;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.cli.remote.SavedLogins;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "login",
    description = {
      "Sign in with a browser, at the cluster's OpenID Connect issuer.",
      "Later commands for the same addresses act as you, until the sign-in expires."
    })
public final class LoginCommand extends ClientCommand {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  @Option(
      names = "--port",
      paramLabel = "N",
      description = "Where the browser comes back to, on 127.0.0.1. Default: any free port.")
  int port;

  @Option(
      names = "--no-browser",
      description =
          "Only print the address. Otherwise BROWSER, or the desktop's browser, opens it.")
  boolean noBrowser;

  @Option(
      names = "--print",
      description = "Print the JWT, for curl or FORKLINE_TOKEN, and save nothing.")
  boolean print;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Cluster cluster = connection.open(connection.nodes(), "none")) {
      return run(cluster);
    }
  }

  @Override
  protected int run(Cluster cluster) throws IOException, InterruptedException {
    String jwt = signIn(cluster);
    List<URI> nodes = connection.nodes();
    JsonNode person;
    try (Cluster signedIn = connection.open(nodes, jwt)) {
      person = signedIn.send(Request.to("whoami"));
    }
    if (print) {
      return show(object().put("token", jwt), () -> terminal.line(jwt));
    }
    SavedLogins.save(nodes, jwt);
    if (connection.hasOwnToken()) {
      terminal.note(
          "Commands still prefer the token of --dir, --token, --token-file or FORKLINE_TOKEN. Give them only --address.");
    }
    return show(
        person,
        () -> {
          terminal.line("Signed in as " + person.path("name").asText() + ".");
          terminal.table(person.path("grants"), "group", "role", "namespace");
        });
  }

  private String signIn(Cluster cluster) throws IOException, InterruptedException {
    try (var redirect = new LoopbackRedirect(port)) {
      ObjectNode body = object().put("redirect_uri", redirect.uri().toString());
      JsonNode begun = cluster.send(Request.to("sign-in").post(body).safeToRepeat());
      redirect.expect(begun.path("state").asText());
      sendPersonTo(begun.path("url").asText());
      body.put("code", redirect.awaitCode(PATIENCE)).set("verifier", begun.path("verifier"));
      return cluster
          .send(Request.to("sign-in", "token").post(body).safeToRepeat())
          .path("token")
          .asText();
    }
  }

  private void sendPersonTo(String url) throws IOException {
    if (!url.matches("https?://.*")) { // A desktop would open a file or a program too.
      throw new IOException("The cluster has named no web page for signing in.");
    }
    terminal.note("Sign in at " + url);
    if (noBrowser) {
      return;
    }
    String desktops = System.getProperty("os.name").startsWith("Mac") ? "open" : "xdg-open";
    try {
      new ProcessBuilder(System.getenv().getOrDefault("BROWSER", desktops), url)
          .redirectOutput(Redirect.DISCARD)
          .redirectError(Redirect.DISCARD)
          .start();
    } catch (IOException noBrowserHere) {
      terminal.note("Open that address in a browser on this machine.");
    }
  }
}
