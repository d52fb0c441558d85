package dev.forkline.faults.workload;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** The writes that a pool's workers make on their own machine, as the steps of one runbook. */
public enum SiteWrite {
  /** A script that would act again if it could not print. */
  RUN,
  /** An MCP tool that starts a service. */
  LAUNCH,
  /** An MCP tool that acts and answers with an error, so that its server is killed. */
  REFUSE,
  /** A script that hangs until its time-out, and has a fallback. */
  HANG;

  /** The runbook's name, which also starts its workflows' ids. */
  public static final String RUNBOOK = "on-site";

  private static final String SCRIPT = "site.sh";
  private static final String SERVER = "serve";

  public String id() {
    return name().toLowerCase(Locale.ROOT);
  }

  private boolean isMcp() {
    return this == LAUNCH || this == REFUSE;
  }

  public ObjectNode tool(String pool) {
    ObjectNode tool = Json.object().put("effect", "write").put("pool", pool);
    if (isMcp()) {
      tool.putObject("mcp").put("tool", id());
    }
    return tool.put("command", isMcp() ? SERVER : id()).put("timeout", this == HANG ? "2s" : "1m");
  }

  /** It goes on after a doubt, so that nobody has a write sent again. */
  public static ObjectNode runbook() {
    ObjectNode runbook = Json.object();
    for (SiteWrite write : values()) {
      ObjectNode step = runbook.withArrayProperty("steps").addObject();
      step.put("id", write.id()).put("tool", write.id()).put("on_doubt", "continue");
      step.putObject("args").put("workflow", "${{ input.workflow }}");
    }
    return runbook;
  }

  /** Puts the script in the folder of the workers' configs, and returns their {@code commands}. */
  public static ObjectNode install(Path folder) throws IOException {
    try (InputStream script = requireNonNull(SiteWrite.class.getResourceAsStream(SCRIPT))) {
      Files.copy(script, folder.resolve(SCRIPT));
    }
    ObjectNode commands = Json.object();
    for (SiteWrite write : values()) {
      String name = write.isMcp() ? SERVER : write.id();
      ObjectNode command = commands.withObjectProperty(name).put("effect", "write");
      command.putArray(write.isMcp() ? "mcp" : "run").add("bash").add(SCRIPT).add(name);
      if (write.isMcp()) {
        command.withArrayProperty("tools").add(write.id());
      }
    }
    return commands;
  }
}
