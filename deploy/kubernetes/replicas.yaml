# Each pod advertises a Service of its own, so a new pod finds its disk at home.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tidelock-replica}
spec:
  replicas: 5
  serviceName: tidelock-replica
  podManagementPolicy: Parallel  # No pod is ready before the others run.
  minReadySeconds: 5
  selector:
    matchLabels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: replica}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: replica}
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
            matchLabels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: replica}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: replica}
      containers:
        - name: replica
          image: tidelock
          args: [replica, $(INDEX), --listen, $(POD_IP), --probes, "[$(POD_IP)]:7479"]
          env: &env
            - name: INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          readinessProbe: {httpGet: {path: /readyz, port: 7479}, periodSeconds: 1}
          livenessProbe: {httpGet: {path: /healthz, port: 7479}, timeoutSeconds: 5}
          # For the default limits. See docs/kubernetes.md.
          resources: {requests: {cpu: "2", memory: 10Gi}}
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: &mounts
            - {name: config, mountPath: /etc/tidelock, readOnly: true}
            - {name: data, mountPath: /var/lib/tidelock}
      initContainers:
        - name: init
          image: tidelock
          args: [init, --replica, $(INDEX), --if-new, /etc/tidelock/first-start]
          env: *env
          securityContext: *confined
          volumeMounts: *mounts
      volumes:
        - name: config
          projected:
            defaultMode: 288  # 0440
            sources:
              - configMap: {name: tidelock}
              - secret: {name: tidelock-cluster-key}
              - secret: {name: tidelock-first-start, optional: true}  # Only until the cluster has begun.
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 32Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tidelock-replica}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: replica}
---
apiVersion: v1
kind: Service
metadata: {name: replica-0}
spec:
  selector: {statefulset.kubernetes.io/pod-name: tidelock-replica-0}
  publishNotReadyAddresses: true
  ports: [{name: peers, protocol: UDP, port: 7400}]
---
apiVersion: v1
kind: Service
metadata: {name: replica-1}
spec:
  selector: {statefulset.kubernetes.io/pod-name: tidelock-replica-1}
  publishNotReadyAddresses: true
  ports: [{name: peers, protocol: UDP, port: 7400}]
---
apiVersion: v1
kind: Service
metadata: {name: replica-2}
spec:
  selector: {statefulset.kubernetes.io/pod-name: tidelock-replica-2}
  publishNotReadyAddresses: true
  ports: [{name: peers, protocol: UDP, port: 7400}]
---
apiVersion: v1
kind: Service
metadata: {name: replica-3}
spec:
  selector: {statefulset.kubernetes.io/pod-name: tidelock-replica-3}
  publishNotReadyAddresses: true
  ports: [{name: peers, protocol: UDP, port: 7400}]
---
apiVersion: v1
kind: Service
metadata: {name: replica-4}
spec:
  selector: {statefulset.kubernetes.io/pod-name: tidelock-replica-4}
  publishNotReadyAddresses: true
  ports: [{name: peers, protocol: UDP, port: 7400}]
