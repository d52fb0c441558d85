/** What every command that talks to a cluster shares. They all go through the public API. */
@NullMarked
package dev.forkline.cli.remote;

import org.jspecify.annotations.NullMarked;
