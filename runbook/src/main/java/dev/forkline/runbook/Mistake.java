package dev.forkline.runbook;

import com.fasterxml.jackson.core.JsonPointer;
import org.jspecify.annotations.Nullable;

/**
 * Something wrong in a tool or a runbook.
 *
 * @param at where it is in the document
 * @param step the id of the step that it is in, if any
 * @param cause what is wrong, as a sentence
 * @param fix what to do about it, as a sentence
 */
public record Mistake(JsonPointer at, @Nullable String step, String cause, String fix) {}
