package dev.forkline.bench.report;

import java.util.List;

/**
 * What the audit found, over the warm-up too.
 *
 * @param examples the first few mismatches
 * @param inDoubtAfterLostReply the doubts that a tool caused by losing a write's reply
 */
public record Checks(
    long checked,
    long mismatches,
    List<String> examples,
    long inDoubt,
    long inDoubtAfterLostReply) {}
