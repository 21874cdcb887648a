# Producers got acknowledgements for unsaved events after a restore

- **Found by:** an independent model tester (restores).
- **Symptom:** A producer was opened after the backup, and was not stopped for the restore. A new instance then opened its id. The survivor's events below the new instance's sequence were acknowledged without results, in Python and in `produce`, also after a further opening. At an equal sequence the survivor committed, and the new instance's next events were lost in the same way.
- **Cause:** A request named its instance only by the epoch, which a restore reuses.
- **Fix:** `ProduceRequest` has the `owner_token` of its opening. `ProducerTable` keeps the tokens of the last 16 fenced epochs, and neither commits nor reports a sequence for another token. The survivor fails with an unknown outcome. Only the ordered commit fences an epoch that is not yet opened, since a source's replica may lag.
- **Failed attempts:** None.
- **Test:** `test_restore.py` and `ReusedEpochTest`.
- **Cost:** On the event path, 9 bytes per request and per range in the log, and a comparison. 3 bytes per proposal, and up to 131 bytes per producer id, which are not charged to its limit. The throughput was not measured.

A request without the token is [now refused](../../requests-need-an-owner-token.md).

See also [a survivor from before the backup](../clients/producer-waits-after-restore.md).
