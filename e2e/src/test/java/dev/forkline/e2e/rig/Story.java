package dev.forkline.e2e.rig;

import static dev.forkline.e2e.rig.Terse.fill;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;

/** Tests on a shared cluster. Each gets names of its own, so they may run at once. */
@ExtendWith(Stage.Resolver.class)
public abstract class Story {
  private static final AtomicInteger NAMES = new AtomicInteger();

  protected LocalCluster cluster;
  protected ToolServer tools;
  protected Api api;

  @BeforeEach
  final void enter(Stage stage) {
    cluster = stage.cluster();
    tools = stage.tools();
    api = cluster.api();
  }

  protected static String fresh(String stem) {
    return stem + "-" + NAMES.incrementAndGet();
  }

  protected Tool read() {
    return tool("effect: 'read'");
  }

  protected Tool write() {
    return tool("effect: 'write'");
  }

  protected Tool tool(String fields, Object... values) {
    return define(tools.tool(fresh("tool")), fields, values);
  }

  protected Tool define(Tool tool, String fields, Object... values) {
    api.put("/tools/" + tool, json("{url: '%s', %s}", tool.url(), fill(fields, values)))
        .is(200, 201);
    return tool;
  }

  /** Defines a tool at this server, and returns its name. */
  protected String tool(RawServer server, String fields) {
    String name = fresh("raw");
    api.put("/tools/" + name, json("{url: '%s', %s}", server.url(), fields)).isCreated();
    return name;
  }

  /** Gives the workers a secret, and returns its name. */
  protected String secret(String value) throws IOException {
    String name = fresh("SECRET").replace('-', '_');
    Path secrets = Files.createDirectories(cluster.directory().resolve("config/secrets/default"));
    Files.writeString(secrets.resolve(name), value);
    return name;
  }

  /** Defines a runbook from its fields, and returns its name. */
  protected String runbook(String fields, Object... values) {
    String name = fresh("runbook");
    api.put("/runbooks/" + name, json("{" + fields + "}", values)).isCreated();
    return name;
  }

  protected Workflow start(String runbook) {
    return start(runbook, "input: {}");
  }

  /** Submits a workflow, with these further fields in the request. */
  protected Workflow start(String runbook, String fields, Object... values) {
    var workflow = new Workflow(api, fresh("workflow"));
    api.put(workflow.path(), json("{runbook: '%s', %s}", runbook, fill(fields, values)))
        .isCreated();
    return workflow;
  }

  /** Starts a workflow whose one step, "only", calls this tool. */
  protected Workflow call(Tool tool) {
    return start(runbook("steps: [{id: 'only', tool: '%s', args: {n: 1}}]", tool));
  }

  /** The same, with no arguments, for a new tool at this server. */
  protected Workflow call(RawServer server, String fields) {
    return start(runbook("steps: [{id: 'only', tool: '%s'}]", tool(server, fields)));
  }

  protected static void assertAt(JsonNode state, String pointer, String terse, Object... values) {
    assertThat(state.at(pointer)).as("%s of %s", pointer, state).isEqualTo(json(terse, values));
  }
}
