# Values that enable every template, for deploy/check.
image: ecstream:test
clusterId: test
job: "features: [{name: x}]"
zones: {a: zone-a, b: zone-b, c: zone-c}
backup: {claimName: backups, restoreFileName: Mon-00.backup}
connectorDefaults: {image: "ecstream:connector-test"}
connectors:
  labels:
    args: [join, --bootstrap-server, "kafka:9092"]
  events:
    args: [import, --bootstrap-server, "kafka:9092", --topic, events]
    kafkaSecret: kafka-client
