apiVersion: v2
name: ecstream
description: An ecstream cluster in three zones, with mutual TLS. See docs/reference/production.md.
version: 0.5.0
# A processor reads its id from the label apps.kubernetes.io/pod-index.
kubeVersion: ">= 1.28.0-0"
