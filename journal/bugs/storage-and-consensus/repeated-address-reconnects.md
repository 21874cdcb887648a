# A Java producer with a repeated source address reconnected indefinitely

- **Found by:** an independent model tester (clients), in the [fix that caused it](../clients/clients-miss-restored-nodes.md).
- **Symptom:** With one address twice in `sourceAddresses`, an idle producer opened 78 connections in 8 s.
- **Cause:** The address had two node indexes. Each list of sources removed the second from the sender, and the next tick added it again.
- **Fix:** `NodeChannels` gives an address one index.
- **Test:** `NodeChannelsTest.aRepeatedAddressHasOneIndex`.
- **Cost:** A repeated address counts once in the modulus of `preferredSourceIndex`.
