# Values that enable every template, for deploy/check.
image: ecstream:test
clusterId: test
job: "features: [{name: x}]"
zones: {a: zone-a, b: zone-b, c: zone-c}
backup: {claimName: backups, restoreFileName: Mon-00.backup}
connectors:
  events:
    args: [import, --bootstrap-server, "kafka:9092", --topic, events]
    kafkaSecret: kafka-client
