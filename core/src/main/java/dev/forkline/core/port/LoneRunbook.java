package dev.forkline.core.port;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.Program;
import dev.forkline.runbook.tool.Tool;

/** A catalog of one runbook and its tools. */
public record LoneRunbook(Program program) implements Catalog {

  @Override
  public Program program(String namespace, String runbook) {
    return program;
  }

  @Override
  public Tool tool(String namespace, String name) {
    return Tool.of(requireNonNull(program.tools().get(name)));
  }

  @Override
  public boolean holds(String namespace, String runbook, String tool) {
    return false;
  }

  @Override
  public Guessing guessing(String namespace, String runbook, String tool) {
    return Guessing.DEFAULT;
  }
}
