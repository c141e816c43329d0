# Each proxy also needs a Service here, and an entry in tidelock.toml.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tidelock-proxy}
spec:
  replicas: 3
  serviceName: tidelock-proxy
  podManagementPolicy: Parallel  # No pod is ready before the others run.
  minReadySeconds: 5
  selector:
    matchLabels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: proxy}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: proxy}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: proxy}
      containers:
        - name: proxy
          image: tidelock
          args: [proxy, $(INDEX), --listen, $(POD_IP), --probes, "[$(POD_IP)]:7479"]
          env:
            - name: INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          readinessProbe: {httpGet: {path: /readyz, port: 7479}, periodSeconds: 1}
          livenessProbe: {httpGet: {path: /healthz, port: 7479}, timeoutSeconds: 5}
          resources: {requests: {cpu: "1", memory: 1Gi}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/tidelock, readOnly: true}
      volumes:
        - name: config
          projected:
            defaultMode: 288  # 0440
            sources:
              - configMap: {name: tidelock}
              - secret: {name: tidelock-proxy-key}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tidelock-proxy}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: proxy}
---
apiVersion: v1
kind: Service
metadata: {name: proxy-0}
spec:
  selector: {statefulset.kubernetes.io/pod-name: tidelock-proxy-0}
  publishNotReadyAddresses: true
  ports: [{name: clients, protocol: UDP, port: 7410}, {name: peers, protocol: UDP, port: 7411}]
---
apiVersion: v1
kind: Service
metadata: {name: proxy-1}
spec:
  selector: {statefulset.kubernetes.io/pod-name: tidelock-proxy-1}
  publishNotReadyAddresses: true
  ports: [{name: clients, protocol: UDP, port: 7410}, {name: peers, protocol: UDP, port: 7411}]
---
apiVersion: v1
kind: Service
metadata: {name: proxy-2}
spec:
  selector: {statefulset.kubernetes.io/pod-name: tidelock-proxy-2}
  publishNotReadyAddresses: true
  ports: [{name: clients, protocol: UDP, port: 7410}, {name: peers, protocol: UDP, port: 7411}]
