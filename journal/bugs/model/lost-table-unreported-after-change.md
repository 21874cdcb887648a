# A lost table was never reported after a model change

- **Found by:** an independent model tester.
- **Symptom:** After every copy of the hashed weights was lost, a freeze or job update made the output stop without a report, and `skip-lost` refused to act.
- **Cause:** The sinks requested that table for the versions around the change, although they lacked it. A requested table does not count as lost.
- **Fix:** A sink requests only tables that it has.
- **Test:** `HashedWeightsRecoveryTest.reportsTheLossOfEveryCopyAfterAChangeOfTheModel`.
