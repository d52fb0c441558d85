package dev.forkline.e2e.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Three coordinators, two workers and a tool server, for all the tests of a top-level class. */
record Stage(Path directory, LocalCluster cluster, ToolServer tools) implements AutoCloseable {
  private static Stage open() {
    try {
      Path directory = Files.createTempDirectory("forkline stage ").toRealPath();
      var cluster = new LocalCluster(directory.resolve("cluster"), 3, 2);
      var stage = new Stage(directory, cluster, new ToolServer(0));
      try {
        cluster.up();
      } catch (AssertionError e) {
        stage.close();
        throw e;
      }
      return stage;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Keeps the nodes' logs in target/, where they explain a failure. */
  @Override
  public void close() {
    cluster.close();
    tools.close();
    Command.run("cp", "-r", cluster.directory().resolve("logs"), "target/logs-" + cluster.port());
    Command.run("rm", "-rf", directory).exits(0);
  }

  static final class Resolver implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == Stage.class;
    }

    @Override
    public Stage resolveParameter(ParameterContext parameter, ExtensionContext context) {
      ExtensionContext top = context;
      while (!top.getParent().orElseThrow().equals(context.getRoot())) {
        top = top.getParent().orElseThrow();
      }
      return top.getStore(ExtensionContext.Namespace.GLOBAL)
          .computeIfAbsent(Stage.class, _ -> open(), Stage.class);
    }
  }
}
