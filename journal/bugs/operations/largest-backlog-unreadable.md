# The largest backlog made cluster.yaml unreadable

- **Found by:** a model developer, who tried both ends of each setting on a local cluster.
- **Symptom:** `cluster start --set backlog.max_bytes=1048576TiB` wrote a `cluster.yaml` that every command refused, `cluster stop` included. So did each size from 10^18 bytes on.
- **Cause:** The file has the size in bytes, and the parser took only 18 digits, although the range ends at 2^60, which has 19.
- **Fix:** The parser takes any long, and then checks the range.
- **Test:** `ClusterConfigFileTest.parsesTheLargestBacklogAsItIsWritten`.
- **Failed attempts and cost:** None.
