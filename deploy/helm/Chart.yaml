apiVersion: v2
name: sorrel
description: The nodes and gateways of a Sorrel relay
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.27.0-0"
