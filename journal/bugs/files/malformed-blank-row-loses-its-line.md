# A malformed row without text was refused without its line

- **Found by** an independent model tester (fourth review of the file commands), as a regression of [another fix](../storage-and-consensus/repeated-header-changes-run.md).
- **Symptom.** For a row such as `" " ` or `"" ""`, the commands printed `Exception when reading first record`, with no file or line. The valid rows of its block were not returned, so `produce` did not commit them.
- **Cause.** The splitter parses a row of only quotes, delimiters and spaces to decide whether it is blank, and let the parser's exception escape.
- **Fix.** A malformed row is not blank, so it enters its block, whose parser reports it like any other.
- **Test.** `ExportFormsTest.namesTheLineOfAMalformedRowWithoutText`.
- **Cost.** None.
