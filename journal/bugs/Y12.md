# Y12 and Y13. Alerts that could start nothing

Found by a review against real servers, by a model.

- **Showed.** An annotation `threshold: "5"` met an input of type `number`, so every delivery got 400 (Y12). A route with a misspelt input got 200, and its alerts got 400 during the incident (Y13).
- **Cause.** All of an alert is text, and a route was never compared with its runbook.
- **Fix.** Text that spells the input's number or boolean exactly is converted. `1e+06` is an integer, since Prometheus writes it so. Other text still gets 400: the default would replace a value that was given. A route that names an unknown input, leaves out a required one or could never fill one is refused when it is put.
- **Also.** The answer warns of a routed runbook with no `on_failure`. A delivery with `truncatedAlerts` is logged, and its answer says so.
- **Test.** `WebhookTest`.
