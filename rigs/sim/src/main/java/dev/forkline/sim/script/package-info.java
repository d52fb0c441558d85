/**
 * Generated runbooks and tools. A script is written out as a runbook for the system, and evaluated
 * here, without CEL or any other production code, for the oracle.
 */
@NullMarked
package dev.forkline.sim.script;

import org.jspecify.annotations.NullMarked;
