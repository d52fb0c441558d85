/**
 * Finds the arguments of a step that its tool would not send, both when a definition is applied and
 * before a call.
 */
@NullMarked
package dev.forkline.runbook.arguments;

import org.jspecify.annotations.NullMarked;
