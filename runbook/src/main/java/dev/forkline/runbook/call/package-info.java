/**
 * What goes to a tool and what its reply means, as pure functions for the worker to call.
 *
 * <p>No argument can change a request's host, leave its path or add a header, and no secret's value
 * appears in an error.
 */
@NullMarked
package dev.forkline.runbook.call;

import org.jspecify.annotations.NullMarked;
