# `job init` found no header in a file with the columns `x` and `y`

- **Found by** a model that reproduced another bug.
- **Symptom.** Without `--label-column`, it advised adding a header, instead of naming the label's column.
- **Cause.** The error names a line with at least two texts, and `y` parses as a boolean.
- **Fix.** A single letter counts as a text there. Only the choice of the error changes.
- **Test.** `LabelColumnTest.refusesWithTheCause`.
- **Cost.** None.
