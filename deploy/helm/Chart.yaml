apiVersion: v2
name: forkline
description: Coordinators and workers of a Forkline cluster. docs/guides/kubernetes.md is its guide.
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.30.0-0"
