# What an import cannot know, and its guards

## A move between clusters

The documented move ran both imports for a while, so those events had two results. `--move-from` (ba70e0e3) was once removed, because stopping the old import by hand is as exact.
But that left the overlap as the documented procedure, and nothing stopped a service manager from restarting the old import. The option is back, and the overlapping procedure is gone.
The move replaces each old shard's cursor, which fences a running import and stops every later one. Each step is idempotent, so a move that is killed is run again.

## Truncation

If Kafka truncates records before an import has seen their offsets, the new leader's log equals one in which they were never written, and clients are not told whether an election was unclean.
No client can detect that. So the guard removes the cause: the commands refuse `unclean.leader.election.enable=true`. That needs DescribeConfigs, and a setting that cannot be read is refused too.
An operator can still force an unclean election, or change the setting after the start.

## A topic that is created again

A consumer follows a name to the new topic, and its records carry no topic id. The import requested the id after each fetch, from any broker, which could be one with old metadata.

| Option | Assessment |
| --- | --- |
| Ask every broker | A broker that the host cannot reach would delay each request by 2 s, although the import needs nothing of it |
| **Also ask the partitions' leaders** | The import needs those anyway. One more round trip per group of fetches, concurrent with decoding |

A leader that does not answer is passed over, since one silent partition must not stop the others.

## A restored Kafka

A restore reuses topic ids, leader epochs and offsets, so only the content of a record can show it. The import compares one record per partition. At a start without one, as after `--from` or with an older cursor,
it now stores the hash of the record before its offset. If Kafka has deleted or compacted that record, or replaces only later aborted records, the log again equals a valid one. Storing more hashes only moves that boundary, so the rule is a new producer id.

## A silent broker

Kafka replaces a silent leader after 9 s, and each pending request then waits for its timeout of 10 s, several of them in series. [The measurement](bugs/kafka/unresponsive-broker-delays-export.md) gave 23 to 33 s.
A shorter timeout would fail transactions on slow links, so the manual states these figures, and the test no longer expects 29 s.

## Canonical names

With `client.dns.lookup=resolve_canonical_bootstrap_servers_only`, Kafka's clients replace a bootstrap alias by its hosts' names, which TLS and Kerberos then verify. `BrokerPoller` dialled the alias itself.
The other clients had the opposite fault: they start at the advertised names too, and replaced those. `BootstrapServers` now resolves the configured names with Kafka's own function, and no client gets the setting.

## Audits

With `--unlabelled-only` and without `default`, nothing kept the micro-batches of the labelled events, so `replay` could verify no prediction. The documented layout now archives `default`.
`replay` also needs the events as CSV. A recipe with `jq` would have had to repeat the import's rules for keys, envelopes, aliases, tombstones and invalid records, so `kafka events` uses the import's decoder.
It writes one file per partition, since only a partition's order is kept.
