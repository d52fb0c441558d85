package dev.forkline.runbook.file;

import java.util.List;

/**
 * What some files hold: the documents that are sound, and every problem, both in the files' order.
 */
public record Reading(List<Document> documents, List<Problem> problems) {
  public boolean ok() {
    return problems.isEmpty();
  }
}
