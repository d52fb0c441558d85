/** Commands for namespaces, tokens and the audit trail. */
@NullMarked
package dev.forkline.cli.access;

import org.jspecify.annotations.NullMarked;
