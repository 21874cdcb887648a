# Concatenated exports got results for their trailing empty rows

- **Found by:** two independent model testers (clients, and their review).
- **Symptom:** Two exports without ids had two events and five trailing rows `,,` each. Concatenated, they gave 9 results, and 4 with b1ccc64b.
- **Cause:** The repeated header counted as the nonempty row that [makes empty rows events](empty-row-shifts-ids.md).
- **Fix:** A repeated header discards the empty rows before it, as the end of the input does.
- **Test:** `ExportFormsTest.skipsTheEmptyRowsBeforeARepeatedHeader`.
- **Cost:** A row after empty rows is parsed twice. Parts that are joined without their headers still get such results, since pandas writes the same bytes for rows of NaN.
