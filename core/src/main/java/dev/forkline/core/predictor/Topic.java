package dev.forkline.core.predictor;

/**
 * What a question is about. It holds names only, so an edit to a runbook keeps what still applies.
 *
 * @param uses the text of the expressions by which one later step reads this step's output
 */
public record Topic(String namespace, String runbook, String step, String uses) {}
