package dev.forkline.e2e.rig;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Serves scripted tools on loopback. */
public final class ToolServer implements AutoCloseable {
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, Tool> tools = new ConcurrentHashMap<>();
  private final HttpServer server;

  /** Port 0 is any free one. The named tools are there from the first request on. */
  public ToolServer(int port, String... names) {
    try {
      server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 512);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.setExecutor(threads);
    List.of(names).forEach(this::tool);
    server.start();
  }

  public Tool tool(String name) {
    return tools.computeIfAbsent(name, this::add);
  }

  private Tool add(String name) {
    String path = "/" + name + "/call";
    var tool = new Tool(name, "http://127.0.0.1:" + server.getAddress().getPort() + path);
    server.createContext(path, tool::serve);
    return tool;
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
