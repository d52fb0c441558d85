# Knowing which values are masked

## The problem

With the secret `elastic`, a reply that named `elasticsearch-data-2` became `[secret]search-data-2`, and the next write carried that. The
secret must not reach a coordinator, so the true value cannot be had. An expression that reads it must fail, and no other may.

## Options

These were argued, and only the last was built.

| Option | Why not |
| --- | --- |
| Fail on any string that holds `[secret]` | A reply may really say that. |
| A list of masked paths beside each output | It is a new field in outcomes, step records, receipts of shared keys, held reads and backups. Each place that joins or cuts outputs would have to move the paths, and one that forgot would fail silently. |
| A private character or an odd escape in the string | Clients would see it, and every entry for outside JSON would have to remove it. |
| **A space after the string, in the JSON text** | |

`Json` keeps its bytes from the worker to the store, and `Json.parse` already drops every space between tokens. So the mark travels with no new
field, nobody outside can make one, and any JSON reader, an older node included, sees plain `[secret]`. The price is one rule: stored `Json` must not
be parsed from text again. `MaskedOutputTest` and a planted bug hold that for the log.

## What counts as reading

To fail whenever a mask is anywhere under a path would break `pods.map(p, p.name)` for one masked variable in one pod. So a masked string is an
opaque value in CEL. It can be moved and counted, each function that looks at it fails, and the fields that leave a workflow are checked last.
Functions are strict unless listed, so a new one errs towards failing.

A masked key made `has()` say "absent" for a key that was there. A lookup now fails if the key fits what is left of a masked one.

## What failed

The predictor's examples cross the wire as trees, which lose the mark. I first put `null` in each masked place, and the cluster test then saw a
guessed read with `{"n": null}`. The masked parts are now left out.

An output that a worker of the first release masked has no mark, and cannot be told from a true one.
