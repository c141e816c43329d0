apiVersion: v1
kind: Namespace
metadata:
  name: tidelock
  labels: {pod-security.kubernetes.io/enforce: restricted}
