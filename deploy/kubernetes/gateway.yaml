apiVersion: apps/v1
kind: Deployment
metadata: {name: tidelock-gateway}
spec:
  replicas: 3
  selector:
    matchLabels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: gateway}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: gateway}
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
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: gateway}
      containers:
        - name: gateway
          image: tidelock
          args:
            - gateway
            - --listen=[$(POD_IP)]:7481
            - --certificate=/etc/tidelock/tls.crt
            - --certificate-key=/etc/tidelock/tls.key
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          readinessProbe: {httpGet: {scheme: HTTPS, path: /readyz, port: 7481}, periodSeconds: 2}
          livenessProbe: {httpGet: {scheme: HTTPS, path: /healthz, port: 7481}, timeoutSeconds: 5}
          # New connections go on arriving until every node knows that the pod is leaving.
          lifecycle: {preStop: {exec: {command: [sleep, "5"]}}}
          # For the default --max-connections: 20,000 watchers over TLS take 1.5 GB.
          resources: {requests: {cpu: 500m, memory: 2Gi}}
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
              - secret: {name: tidelock-tls}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tidelock-gateway}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: gateway}
---
apiVersion: v1
kind: Service
metadata: {name: gateway}
spec:
  selector: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: gateway}
  ports: [{name: https, port: 7481}]
