# One set of field rules

## Problem

CSV, Kafka records and Python frames each had their own rules. `Label` was the label of a CSV, and was dropped silently by
the other two. A labelled CSV row without features trained, while Kafka refused it. The id `2.0`, an absent stream and `yes` were valid
in one input and errors in another. A running import kept the job of its start, so an added feature was missing with no message.

## Decision

`io.ecstream.config.fields` has the rules for Java, and `_frames.py` and `_numbers.py` repeat them in Python. All three inputs run the 50 cases of
`cli/src/test/resources/field-cases.json`. The differences that remain follow from the formats: a CSV has no types, so `"12"` is an
integer id only there; only a file has a row index, a decimal comma, or enough labels to show what -1 means.

### A label without features

| Option | Assessment |
| --- | --- |
| Train on it everywhere | A stream of unjoined late labels moves only the intercept, and nothing reports it |
| Refuse absent features, accept explicit nulls (Kafka in 0.3.0) | A frame and an empty CSV field cannot tell the two apart, and Kafka Connect writes nulls |
| Score it with weight 0 | Changes the formula that `replay` and independent checks compute |
| Refuse if all values are missing, with an option (chosen) | The same in all three. A real row whose measurements are all unknown needs the option |

`replay` never refuses such a row, since the results show that the cluster accepted it.

### Following a job update

| Option | Assessment |
| --- | --- |
| Poll the job every few seconds | The records in between lose the feature, silently |
| Ask only when a record has an unknown field | Most topics have one in every record, and producers often send a feature before the update |
| Ask after each fetch, before sending (chosen) | Exact, because the call is linearizable. It costs one call per fetch, while the records are decoded |

After a change, the import commits its cursor, which fails if it was fenced, and opens the producer and the consumers again.
A record with the features of an earlier job stays valid. Otherwise the update would stop an import whose topic has a backlog.

### Speed

CPU time to decode a record of 40 features, best of 12 rounds, three alternating runs on a busy machine:

| Record | 0.3.0 | Shared rules |
| --- | --- | --- |
| Flat | 1.40, 1.40, 1.58 µs | 1.50, 1.43, 1.72 µs |
| With a nested value | 4.6, 5.1, 6.0 µs | 6.1, 7.5, 8.1 µs |

The fast path resolves a name only when its prediction of the next bytes fails. The general parser now collects all values as text
before it matches the names, because a better match for a field can follow.
