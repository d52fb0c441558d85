package dev.forkline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The scripts in examples/clients say how a workflow ended. They need curl and Python. */
@Tag("long")
@Timeout(120)
class ExampleClientsTest {
  private static final String RUNNING = "{'status':'running','steps':[]}";

  @ParameterizedTest
  @CsvSource({"completed, 0", "failed, 3"})
  void curlFollowsAStreamThatIsCutToAnotherNode(String status, int exit) throws Exception {
    String end = "event: end\ndata: {'status':'%s'}\n\n".formatted(status);
    try (var stopping = new StandInNode(request -> request.startsWith("PUT") ? RUNNING : "");
        var other = new StandInNode(_ -> end)) {
      assertThat(run("run.sh", "{}", stopping.address() + "," + other.address(), exit))
          .contains("event: end");
    }
  }

  @Test
  void pythonWaitsOutATimer() throws Exception {
    String napping = "{'status':'waiting','waiting':{'for':'timer'},'steps':[]}";
    String done = "{'status':'completed','output':7,'steps':[]}";
    try (var node = new StandInNode(request -> request.startsWith("PUT") ? napping : done)) {
      assertThat(run("run.py", "nap", node.address(), 0)).contains("completed 7");
    }
  }

  private static String run(String script, String argument, String addresses, int exit)
      throws IOException, InterruptedException {
    var builder = new ProcessBuilder("../examples/clients/" + script, "w", argument);
    builder.environment().put("FORKLINE_ADDRESS", addresses);
    builder.environment().put("FORKLINE_TOKEN", "t");
    Process process = builder.redirectErrorStream(true).start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(printed).isEqualTo(exit);
    return printed;
  }
}
