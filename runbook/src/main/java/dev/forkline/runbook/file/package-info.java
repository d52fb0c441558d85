/**
 * Reads YAML and JSON as people write them, and reports every mistake with its file and line.
 *
 * <p>A value is either read as it was written or refused. None is changed silently.
 */
@NullMarked
package dev.forkline.runbook.file;

import org.jspecify.annotations.NullMarked;
