package dev.forkline.worker.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.worker.http.Origin;
import dev.forkline.worker.http.ToolTls;
import dev.forkline.worker.secret.Keyring;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds where a tool's connections go, and with which certificates. */
public final class Origins {
  private static final int MAX_CONTEXTS = 256;

  // Keyed by content, so rotated certificates get a new context, and with it new connections.
  private static final Map<Pems, ToolTls> CONTEXTS = new ConcurrentHashMap<>();

  private Origins() {}

  /**
   * @throws IOException if this worker lacks a certificate, or cannot use it
   */
  public static Origin of(URI url, Tool.@Nullable Tls given, Keyring keyring) throws IOException {
    if (!"https".equalsIgnoreCase(url.getScheme())) {
      return Origin.of(url, null);
    }
    Tool.Tls tls = given != null ? given : new Tool.Tls(null, null, null);
    var pems = new Pems(pem(tls.ca(), keyring), pem(tls.cert(), keyring), pem(tls.key(), keyring));
    ToolTls context = CONTEXTS.get(pems);
    if (context == null) {
      WorkRation.spendHere(Integer.MAX_VALUE); // Not on the worker's own thread.
      if (CONTEXTS.size() >= MAX_CONTEXTS) {
        CONTEXTS.clear();
      }
      ToolTls built = pems.context();
      context = CONTEXTS.computeIfAbsent(pems, _ -> built);
    }
    return Origin.of(url, context);
  }

  private static @Nullable String pem(@Nullable String name, Keyring keyring) throws IOException {
    return name == null ? null : keyring.require(name);
  }

  private record Pems(@Nullable String ca, @Nullable String cert, @Nullable String key) {
    ToolTls context() throws IOException {
      var builder = SslContextBuilder.forClient();
      try {
        if (ca != null) {
          builder.trustManager(stream(ca));
        }
        if (cert != null && key != null) {
          builder.keyManager(stream(cert), stream(key));
        }
      } catch (IllegalArgumentException e) {
        throw new IOException("a secret named under tls is not the PEM text that it should be", e);
      }
      return new ToolTls(builder, cert != null);
    }

    private static InputStream stream(String pem) {
      return new ByteArrayInputStream(pem.getBytes(UTF_8));
    }

    @Override
    public String toString() {
      return "certificates";
    }
  }
}
