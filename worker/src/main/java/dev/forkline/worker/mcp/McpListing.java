package dev.forkline.worker.mcp;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.runbook.tool.Destination;
import dev.forkline.worker.auth.Signer;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Order;
import dev.forkline.worker.http.Origin;
import dev.forkline.worker.http.Proxies;
import dev.forkline.worker.http.RequestEnding;
import dev.forkline.worker.http.ToolTls;
import io.modelcontextprotocol.spec.McpError;
import io.modelcontextprotocol.spec.McpSchema;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lists an MCP server's tools as definitions, for a person to review. */
public final class McpListing {
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final int MAX_NAME_CHARS = 58;
  private static final int MAX_COMMENT_CHARS = 300;

  private McpListing() {}

  /**
   * YAML with a document for each tool. Each is a {@code write}, whatever the server hints.
   *
   * @param headers sent to the server, and left out of the definitions
   * @param ca the PEM file of a private authority
   * @throws IOException with a message for the user
   */
  public static String definitions(URI url, Map<String, String> headers, @Nullable Path ca)
      throws IOException {
    var taken = new HashSet<String>();
    return fetch(url, headers, ca).stream()
        .map(tool -> definition(tool, freeName(tool.name(), taken), url))
        .collect(Collectors.joining("---\n"));
  }

  private static List<McpSchema.Tool> fetch(URI url, Map<String, String> headers, @Nullable Path ca)
      throws IOException {
    Origin origin = origin(url, ca);
    var threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    var bootstrap = new Bootstrap().channel(NioSocketChannel.class);
    var http =
        new Http(
            bootstrap,
            new Proxies(System.getenv()),
            threads.next(),
            () -> System.nanoTime() / 1_000_000);
    var request = new ToolRequest("POST", ToolRequest.targetOf(url), headers, new byte[0]);
    var order = new Order(origin, request, false, Long.MAX_VALUE, http.now() + TIMEOUT_MILLIS);
    var session = new Session(http, order, Signer.NONE, () -> {});
    try (var client = session.client()) {
      client.initialize();
      return client.listTools().tools();
    } catch (RuntimeException e) {
      throw new IOException("cannot list the tools of " + url + ": " + why(session, e), e);
    } finally {
      // The quiet period lets the session's goodbye leave.
      threads.shutdownGracefully(100, 1_000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
    }
  }

  private static Origin origin(URI url, @Nullable Path ca) throws IOException {
    if (Destination.find(url) == null) {
      throw new IOException(url + " is not an http:// or https:// address");
    }
    if (!Destination.of(url).tls()) {
      return Origin.of(url, null);
    }
    var tls = SslContextBuilder.forClient();
    try {
      return Origin.of(url, new ToolTls(ca == null ? tls : tls.trustManager(ca.toFile()), false));
    } catch (IllegalArgumentException e) {
      throw new IOException(ca + " holds no PEM certificate", e);
    }
  }

  private static String why(Session session, RuntimeException cause) {
    RequestEnding failure = session.failure();
    return failure != null
        ? failure.summary()
        : String.valueOf(McpError.findRootCause(cause).getMessage());
  }

  private static String definition(McpSchema.Tool tool, String name, URI url) {
    var lines = new ArrayList<String>();
    if (tool.description() != null) {
      lines.add(comment(tool.description()));
    }
    if (tool.inputSchema().get("properties") instanceof Map<?, ?> args && !args.isEmpty()) {
      lines.add(comment("Arguments: " + args.keySet()));
    }
    lines.add("kind: tool");
    lines.add("name: " + new TextNode(name));
    if (tool.annotations() != null && Boolean.TRUE.equals(tool.annotations().readOnlyHint())) {
      lines.add(comment("The server hints that it only reads. Make it a read if you know so."));
    }
    lines.add("effect: write");
    lines.add("url: " + new TextNode(url.toString()));
    lines.add("mcp: {tool: " + new TextNode(tool.name()) + "}");
    return String.join("\n", lines) + "\n";
  }

  /** On one line, so that nothing a server says can become a field. */
  private static String comment(String text) {
    String line = text.replaceAll("[\\p{C}\\p{Z}]+", " ").strip();
    int end =
        line.offsetByCodePoints(
            0, Math.min(line.codePointCount(0, line.length()), MAX_COMMENT_CHARS));
    return "# " + line.substring(0, end) + (end < line.length() ? "..." : "");
  }

  private static String freeName(String serverName, Set<String> taken) {
    String base = serverName.replaceAll("[^A-Za-z0-9_-]", "_").replaceFirst("^(?![A-Za-z])", "mcp");
    base = base.substring(0, Math.min(base.length(), MAX_NAME_CHARS));
    String name = base;
    for (int n = 2; !taken.add(name); n++) {
      name = base + "-" + n;
    }
    return name;
  }
}
