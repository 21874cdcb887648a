# A failed pair with a zone's only member could not be replaced

- **Found by:** an independent model tester.
- **Symptom:** `cluster resize` wrote the new sinks to `cluster.yaml`, and then failed with a rule that the final layout met.
- **Cause:** A pair that is down must leave before another can become active, and the log checked the layout in between.
- **Fix:** The command withdraws and adds in one request. From cluster version 6 on, the log checks only the final layout of a request that replaces pairs.
- **Test:** `MemberChangesTest.replacesAPairThatHasTheOnlyMemberOfAZone`.
- **Incomplete first fix:** the command's next request, which changes nothing, was still refused, because the check left out the joining pair.
  An independent model tester then found that a repeat of the interrupted command was refused for the same reason.
