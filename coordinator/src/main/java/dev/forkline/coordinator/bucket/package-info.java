/**
 * How backups lie in an S3 bucket, and how they are uploaded, read and deleted. It knows nothing of
 * a running cluster. See journal/backups-to-a-bucket.md for why a late request does no harm.
 */
@NullMarked
package dev.forkline.coordinator.bucket;

import org.jspecify.annotations.NullMarked;
