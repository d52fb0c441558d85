package dev.forkline.cli.trial;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.port.Catalog;
import dev.forkline.core.port.Workers;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.Tool;
import java.util.List;
import java.util.function.LongSupplier;

/** What a leader sees of a node that has one runbook, and one worker that is always up. */
record LoneNode(Program program, LongSupplier clock) implements Catalog, Workers {
  static final WorkerId WORKER = new WorkerId("test", "test");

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

  @Override
  public WorkerId pick() {
    return WORKER;
  }

  @Override
  public List<WorkerId> all() {
    return List.of(WORKER);
  }

  @Override
  public boolean takesCalls(WorkerId worker) {
    return true;
  }

  @Override
  public long clockMillis(WorkerId worker) {
    return clock.getAsLong();
  }

  @Override
  public boolean hasStopped(WorkerId worker) {
    return false;
  }
}
