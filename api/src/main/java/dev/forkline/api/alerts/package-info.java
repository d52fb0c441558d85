/**
 * Starts runbooks for Alertmanager. One firing of one alert starts one workflow, however often it
 * is delivered, whatever its annotations say by then, and for as long as it is known to keep
 * firing. Where a delivery cannot be told from a relapse, it starts another.
 */
@NullMarked
package dev.forkline.api.alerts;

import org.jspecify.annotations.NullMarked;
