# A category with a decomposed accent matched nothing

- **Found by:** an independent model tester (files).
- **Symptom:** `Köln` in NFD set no category, with no warning.
- **Cause:** Values and names were compared without Unicode normalization.
- **Fix:** Names are compared in NFC, and values in NFC if the first lookup fails. Normalizing in the first lookup was rejected: a stored job may list both forms, and would have become invalid.
- **Test:** `SavedFormsTest.matchesACategoryInAnotherSpelling` and `keepsTwoFormsOfAnAccentApartIfTheJobListsBoth`.
- **Cost:** A second lookup for a value that is no category.
