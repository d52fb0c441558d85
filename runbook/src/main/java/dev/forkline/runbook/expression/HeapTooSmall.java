package dev.forkline.runbook.expression;

/**
 * An evaluation needs more heap than this node can ever give it. That is no error of its step,
 * whose result must not depend on the node, so its workflow is set aside. Users see this name.
 */
public final class HeapTooSmall extends RuntimeException {
  private static final long serialVersionUID = 1;

  HeapTooSmall(long neededBytes, long mostBytes) {
    super(
        "One value of an expression needs %d MiB, and this node allows %d MiB. Give it more heap."
            .formatted(neededBytes >> 20, mostBytes >> 20));
  }
}
