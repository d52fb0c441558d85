/**
 * Divides a coordinator's heap among everything whose size a client, a runbook or a tool decides.
 */
@NullMarked
package dev.forkline.coordinator.memory;

import org.jspecify.annotations.NullMarked;
