/**
 * What operators define: namespaces, tools, runbooks, tokens, holds, guessing settings and alert
 * routes. The metadata group replicates {@link dev.forkline.coordinator.catalog.Command}s, and each
 * replica applies them to an immutable state.
 *
 * <p>Applying a command reads no clock and compiles no expression, so replicas agree even while
 * they run different versions of the runbook compiler. These records are a stored format.
 */
@NullMarked
package dev.forkline.coordinator.catalog;

import org.jspecify.annotations.NullMarked;
