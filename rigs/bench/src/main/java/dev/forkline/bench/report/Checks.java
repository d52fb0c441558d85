package dev.forkline.bench.report;

import java.util.List;
import java.util.stream.Stream;

/**
 * What the audit found, over the warm-up too.
 *
 * @param examples the first few mismatches
 * @param late the workflows that outlasted the patience. They fail a run, but are not wrong
 * @param unchecked the checks that could not be made, which fail a run as a mismatch does
 * @param uncheckedExamples why, for the first few
 * @param inDoubtAfterLostReply the doubts that a tool caused by losing a write's reply
 * @param settled the steps whose write a check has found
 */
public record Checks(
    long checked,
    long mismatches,
    List<String> examples,
    long late,
    List<String> lateExamples,
    long unchecked,
    List<String> uncheckedExamples,
    long inDoubt,
    long inDoubtAfterLostReply,
    long settled) {

  public boolean passed() {
    return mismatches == 0 && late == 0 && unchecked == 0;
  }

  /** The examples, as a report prints them. */
  public Stream<String> lines() {
    return Stream.of(
            examples.stream().map(example -> "MISMATCH " + example),
            lateExamples.stream().map(example -> "LATE " + example),
            uncheckedExamples.stream().map(example -> "UNCHECKED " + example))
        .flatMap(lines -> lines);
  }
}
