# A connector exited after its bootstrap broker had failed

- **Found by:** an independent model tester (clients and Kafka connectors).
- **Symptom:** With three brokers and one address in `--bootstrap-server`, that broker was killed. The connectors continued, but an export's next takeover and an import's first dead letter each waited 60 s and exited 1. Nothing was lost.
- **Cause:** A connector creates Kafka clients while it runs, and each started from the configured address only. An earlier fix covered only the check of a leader epoch.
- **Fix:** At its start, each command asks for the brokers' addresses on a background thread, and adds them to the `bootstrap.servers` of every later client. A broker that is down or absent then is not added, and a restart still needs a configured broker.
- **Test:** `BootstrapFailureCases.createsClientsAfterTheBootstrapServerHasStopped`.
- **Cost:** One short-lived administrative client per command. A new client can try a failed broker first, as if all were configured.
