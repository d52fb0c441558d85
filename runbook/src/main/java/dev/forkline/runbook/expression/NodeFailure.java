package dev.forkline.runbook.expression;

/**
 * Carries a failure of the node, such as a damaged disk's, past CEL. That would take it for the
 * expression's own error, and fail the step or go on with the other side of an {@code ||}.
 */
final class NodeFailure extends Error {
  private static final long serialVersionUID = 1;
  final RuntimeException failure;

  NodeFailure(RuntimeException failure) {
    super(null, null, false, false);
    this.failure = failure;
  }
}
