package dev.forkline.cli.trial;

import dev.forkline.runbook.Json;
import java.util.List;
import java.util.Map;

/**
 * One test of a runbook.
 *
 * @param replies by step id
 * @param notices the replies to on_failure and on_doubt, which succeed if there are none
 */
record Scenario(
    String name,
    String id,
    long startedAt,
    Json input,
    Map<String, List<MockReply>> replies,
    List<MockReply> notices,
    List<MockReply> checks,
    Expectation expectation) {}
