package dev.forkline.api.http;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.ValuePiece;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;

/** Fetches the text of the stand-ins in an answer about one workflow. */
public record PieceSource(Coordinator coordinator, WorkflowKey key, long startedAt) {
  public PieceSource(Coordinator coordinator, Submission workflow) {
    this(coordinator, workflow.key(), workflow.startedAt());
  }

  CompletableFuture<byte[]> fetch(Json value, int number) {
    return coordinator.piece(
        new ValuePiece(key, startedAt, requireNonNull(value.standIn()).id(), number));
  }

  /** The value itself, whether it is given or only its stand-in. It blocks. */
  public Json load(Json value) {
    if (value.standIn() == null) {
      return value;
    }
    var text = new ByteArrayOutputStream(value.size());
    for (int number = 0; number < ValuePiece.countOf(value); number++) {
      text.writeBytes(fetch(value, number).join());
    }
    return Json.trusted(text.toByteArray());
  }
}
