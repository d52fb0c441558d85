/**
 * What every kind of definition is read with: its fields, its mistakes, its templates and the types
 * that those must give. It knows no kind by itself.
 */
@NullMarked
package dev.forkline.runbook.document;

import org.jspecify.annotations.NullMarked;
