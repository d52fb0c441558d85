/**
 * What an outside program would use to test Forkline: its command line, plain HTTP, and scripted
 * tools. It imports none of the product's code, so a renamed field breaks a test.
 */
@NullMarked
package dev.forkline.e2e.rig;

import org.jspecify.annotations.NullMarked;
