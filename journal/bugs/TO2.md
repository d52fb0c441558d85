# TO2: ending a clock's lead after a restore puts every new alert in doubt

**Found by** the tester of the operator's tools, with a lead of 30 days.

**Cause.** The restore was dated on the leading clock. Once the lead had been ended, everything seemed to begin before it. The disk budget could be waived for as long.

**Fix.** When the agreed time is over a minute before the restore's date, the metadata group stores a second date, in format 5. Alerts and the budget go by that. An alert whose own time has yet to come still counts as older.
We did not move the first date, since the backup's writes carry times of the leading clock, and would then seem to be new.

**Tests.** `WebhookTest.aRestoreThatWasDatedAhead…`, seen failing, and `MetadataLeaderTest.aRestoreThatIsDatedAhead…`.

**Cost.** A person is asked about an alert that began before the lead was ended, and had no workflow yet.
