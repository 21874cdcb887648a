# A filtered Python subscriber stalled in a backlog of several sink pairs

- **Found by:** an independent model tester (clients and Kafka connectors).
- **Symptom:** With 4 sinks, one `poll(0.2)` with its `to_frame` took 48 s of CPU time for a backlog of 200,000 results with text ids, against 0.03 s with 2 sinks. In two runs with faults, such subscribers got 3 to 19% of their results, while the others got all. No result was wrong.
- **Cause:** The merge of the pairs splits a filtered message into parts, of one row each while another pair's mark is behind. `Results` decoded the whole message for each part, which is quadratic in its rows. The Java client decodes a message before it splits it.
- **Fix:** `Results` decodes each message once, and copies the rows of all its parts. That backlog now takes 0.9 s in all.
- **Test:** `test_results_decode_each_message_of_interleaved_sink_pairs_once` in `test_packing.py`.
- **Cost:** Two dictionary operations per part.
