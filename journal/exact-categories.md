# Exact matching of categories

## Problem

[Categories](categories.md) matched as label values do: without regard to case, and numbers by value. So the customers `00123` and `0123`, the
codes `0012E3` and `012000`, and Base64 ids that differ only in case shared one weight, with no message. Nothing reported values that matched no category either.

## Decision

A text column has `match: exact` or `match: loose`. `job init` and `run` write `exact`. An absent key means `loose`, because a stored cluster file is
a job file, which cannot be told from a new one; its fingerprint, its description and its bits are unchanged. A loose list with two equal values was
already refused, and the message now names `match: exact`.

The expansion stays in the clients, so the nodes only store the flag. Arrays, the Java client and gRPC send one number per category, and need no rule.

## Options

| Question | Option | Assessment |
| --- | --- | --- |
| What is exact | Equal bytes | A file that pandas has saved, with `7.0` for 7, or with padded fields, would match nothing |
| | Ignore trailing zeros of a fraction | Merges the versions `1.1` and `1.10` |
| | Ignore spaces, the Unicode form and an integer's `.0` (chosen) | No tool preserves these reliably. `250` and `250.0` still merge, and `job init` names them |
| A JSON or pandas number | Match its printed text | `pd.read_csv` turns `01067` into 1067, so the file from which the job was derived would match nothing |
| | Match by value, and refuse if several categories have it (chosen) | Ordinary frames keep working, and the ambiguous ones get a message |
| Where the rule is recorded | In the feature's name, such as `carrier==UA` | A change of the rule would discard the weights, and model files would have two naming schemes |
| | A flag of the feature (chosen) | `FeatureMapping` needs features, not only names |

Names used to ignore case in a job update, so `ab` and `AB` would have been one feature. `FeatureMapping` now prefers an equal name, matches each feature once, and never matches two different exact categories.
For jobs of earlier releases, whose names differ in more than case, it returns what it did.

An update of `match` starts a new features epoch. An input is then parsed under both rules, since its earlier rows were sent under the earlier one.

A client of 0.4.0 ignores the flag and matches loosely. It must be upgraded before a job lists two categories that only exact matching keeps apart.

## Unknown values

An unknown value has 0 for every category, and a missing one has NaN. `UnknownCategoryCounts` therefore needs only the features, and serves both the sources' metric, which covers every kind of client, and
the warnings of the commands. The existing drift metric could not show it: if 90% of the values become unknown, the mean of each of four equal categories only falls from 0.25 to 0.025.

The alert's threshold is a half, not a rise, because a slow churn has no rise. A column for which `job init` kept only the frequent values can exceed it from the start; `job init` says so.

## The stream as a feature

The stream's column may have categories. A late label that was not joined still has a stream, so these do not count for the rule that a label needs a feature.

## Date serials

A column whose values are all from 38,353 to 58,440 is left out with a note, as a column of Unix times is. A real quantity in that range needs `--include`. Requiring a name such as `date` would miss `shipped` or `ETA`,
and a missed date grows without bound, whereas a dropped quantity is named. As a `--time-column`, such numbers were read as seconds, so a delay of an hour lasted ten years; they are now refused.

## Review

A cluster that 0.4.0 had stored was updated from loose to exact matching and back to loose. Two files that 0.4.0 had begun, with and without ids, grew and were resumed under the later jobs.
Each of the 5,500 rows had one result, and `replay` confirmed every bit. A change from `ab` to `AB` in a row that was sent under the exact job was refused, though without its line.

A pipe that ran through the update kept the loose rule. `replay` then reported a mismatch that names `--input-epoch`, and agreed with the argument that `produce` had printed.
`job init` left out whole and fractional date serials, and kept a price whose range only overlaps theirs.
