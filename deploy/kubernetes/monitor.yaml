# Its /readyz is about the cluster. The page must be reachable in an outage too.
apiVersion: apps/v1
kind: Deployment
metadata: {name: tidelock-monitor}
spec:
  replicas: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: monitor}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: monitor}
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
      containers:
        - name: monitor
          image: tidelock
          args:
            - monitor
            - --listen=[$(POD_IP)]:7480
            - --certificate=/etc/tidelock/tls.crt
            - --certificate-key=/etc/tidelock/tls.key
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          readinessProbe: {httpGet: {scheme: HTTPS, path: /healthz, port: 7480}, periodSeconds: 2}
          livenessProbe: {httpGet: {scheme: HTTPS, path: /healthz, port: 7480}, timeoutSeconds: 5}
          resources: {requests: {cpu: 100m, memory: 256Mi}}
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
              - secret: {name: tidelock-monitor-key}
              - secret: {name: tidelock-tls}
---
apiVersion: v1
kind: Service
metadata: {name: monitor}
spec:
  selector: {app.kubernetes.io/name: tidelock, app.kubernetes.io/component: monitor}
  ports: [{name: https, port: 7480}]
