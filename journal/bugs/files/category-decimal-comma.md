# A numeric category matched nothing under decimal commas

- **Found by:** an independent model tester (files).
- **Symptom:** `7,0` set no category, and 300 of 300 predictions differed from those for `7.0`.
- **Cause:** The lookup got the raw text, and knows only the decimal point.
- **Fix:** A formatted number that is not itself a listed value is parsed under the file's mark first; so are label values. If the mark is unknown and one reading is a category, the value is refused. `job init` lists such values with a point.
- **Test:** `SavedFormsTest.matchesACategoryInAnotherSpelling`, `CategoryInferenceTest.listsEachValueOnceAndWithADecimalPoint`.
- **Cost:** A file that an earlier release misread has other events now, so `produce` refuses to resume it.
