package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import java.util.Set;

/** A tool's own reply that was refused as a person's output. One of its readers must fail on it. */
final class RefusedOutput {
  private int openReaders;
  private boolean justified;

  static void of(Set<Dossier> readers) {
    var refusal = new RefusedOutput();
    refusal.openReaders = readers.size();
    readers.forEach(reader -> reader.refusedOutputs.add(refusal));
  }

  /** {@code failed} is also true of one that was cut short, and so never showed whether it does. */
  void onReaderEnded(Course reader, boolean failed) {
    justified |= failed;
    require(
        --openReaders > 0 || justified,
        "a true output is refused only if the serial run fails on it",
        reader);
  }
}
