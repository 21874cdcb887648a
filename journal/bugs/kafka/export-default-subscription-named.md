# Two spellings of one subscription wrote every result twice

- **Found by:** an independent model tester (Kafka).
- **Symptom:** Exports with and without `--subscription export:TOPIC` neither shared nor fenced: 3,980 results for 2,000 events.
- **Cause:** The position, the transactional id and the group were named after the option's text.
- **Fix:** Both spellings use the name `default`, or `export:TOPIC` if that name has the subscription's last position. `--subscription default` refuses a position of `export:TOPIC`.
- **Test:** `ExportOwnerCases.sharesItsShardsWithAnExportThatNamesTheSameSubscription`, `continuesAPositionThatHasTheNameOfItsOwnSubscription`.
- **Cost:** One more scan of the position topic's end at a start. A first start with that option uses the transactional id that ends in `default`.
