apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tidelock
images:
  - {name: tidelock, newName: tidelock, newTag: 0.6.0}  # Name the image that you have pushed.
resources: [namespace.yaml, replicas.yaml, sequencers.yaml, proxies.yaml, gateway.yaml, monitor.yaml]
configMapGenerator:
  - {name: tidelock, files: [tidelock.toml], options: {disableNameSuffixHash: true}}
