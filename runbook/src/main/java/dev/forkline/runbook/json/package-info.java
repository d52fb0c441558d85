/** JSON as bytes: checking it, writing it canonically, and reading only the parts that are used. */
@NullMarked
package dev.forkline.runbook.json;

import org.jspecify.annotations.NullMarked;
