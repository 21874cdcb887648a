# A two-line address was refused as a stray quote

- **Found by:** an independent model tester (review of the file commands).
- **Symptom:** A valid file that b1ccc64b read was refused, if it had no label and all features were categories.
- **Cause:** Without a numeric column, [the test for a valid event](stray-quote-without-digits.md) was only a count of fields.
- **Fix:** A quoted line needs a number or a category of the job.
- **Test:** `SavedFormsTest.distinguishesAMultilineAddressFromAStrayQuoteByTheCategories`.
- **Cost:** Quoted lines that have neither are taken as text, as RFC 4180 says.
