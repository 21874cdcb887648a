# Two proportional columns made an ordinary row a row of totals

- **Found by:** an independent model tester.
- **Symptom:** With `weight_kg = 250 * pallets`, row 11 of 600 was refused, because its 15 pallets were the sum of the ten rows above it.
- **Cause:** Two matching columns counted as independent evidence, but a chance match recurs in every proportional column.
- **Fix:** The two columns must differ by more than 10% from a fixed ratio, over the last 100 rows. Otherwise they count as one, which refuses only one of a file's last 5 rows.
- **Test:** `TotalsRowTest.countsTheSumsOfProportionalColumnsAsOne`. Two earlier tests had constant, and thus proportional, columns; their rows now vary.
- **Cost:** An uncaptioned total of only proportional columns is an event in a pipe or in the middle of a file.
