package dev.forkline.core.state;

/** How far ahead of its turn a read may start. The mode never changes what a workflow means. */
public enum Mode {
  SERIAL,
  PARALLEL,
  SPECULATIVE
}
