# Commands that discard learned state

## Problem

A mistyped feature name in `job update` removed the feature, dropped its weight and exited 0. Running producers'
values of that column were ignored from then on.

## Options

| Option | Result |
| --- | --- |
| Only report the removal | Predictions are already worse when the note is read |
| Refuse every removal without an option | Breaks each script that removes a feature, although a removal alone is not a typing error |
| Refuse names within an edit distance | A guess: `carrier_UA` and `carrier_AA` are different features |
| Refuse only if the weight is not 0 | Needs the model, so the command would wait while scoring is stopped |
| **Refuse an update that both removes and adds, unless `--replace-features`; report the rest** | One rule, which needs only the two jobs |

The notes of `model import`, `rollback`, `freeze` and `unfreeze` also must not wait for scoring, since these commands are used in
incidents. They use only the selected version and the response of the change, which now has `was_frozen`.
