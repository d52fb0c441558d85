/** Commands for the cluster's health, members and backups. */
@NullMarked
package dev.forkline.cli.cluster;

import org.jspecify.annotations.NullMarked;
