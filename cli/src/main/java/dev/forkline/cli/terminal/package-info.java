/** What a command shows, and how it ends. No text reaches a terminal unescaped. */
@NullMarked
package dev.forkline.cli.terminal;

import org.jspecify.annotations.NullMarked;
