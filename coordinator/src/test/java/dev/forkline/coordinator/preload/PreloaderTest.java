package dev.forkline.coordinator.preload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Status;
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreloaderTest {
  @Test
  void aNodeLoadsALeadersCodeBeforeItLeads() throws Exception {
    try (var node = new NewProcess()) {
      ((AutoCloseable) node.loadClass(Preloader.class.getName()).getConstructor().newInstance())
          .close();

      assertThat(
              List.of(
                  "shard.leader.Leader",
                  "shard.leader.Adoption",
                  "shard.turns.ReadTurn",
                  "shard.turns.KeyClaim",
                  "shard.writes.WriteMachine",
                  "speculation.ForkTree",
                  "guard.ToolGate"))
          .allMatch(name -> node.hasLoaded("dev.forkline.core." + name));
    }
  }

  @Test
  void everyWorkflowOfTheRehearsalCompletes() {
    assertThat(LeadRehearsal.run())
        .isNotEmpty()
        .extracting(answer -> ((Reply.Found) answer).progress().status())
        .containsOnly(Status.COMPLETED);
  }

  /** Has none of the classes that other tests have loaded. */
  private static final class NewProcess extends URLClassLoader {
    NewProcess() throws Exception {
      super(new URL[0], ClassLoader.getPlatformClassLoader());
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        addURL(Path.of(entry).toUri().toURL());
      }
    }

    boolean hasLoaded(String name) {
      return findLoadedClass(name) != null;
    }
  }
}
