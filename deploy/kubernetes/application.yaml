# An example to copy from: an application with its own proxy, which starts before it and stops after it.

apiVersion: apps/v1
kind: Deployment
metadata: { name: application }
spec:
  replicas: 1
  selector: { matchLabels: { app: application } }
  template:
    metadata: { labels: { app: application } }
    spec:
      volumes: [{ name: tls, configMap: { name: baton-authority } }]
      containers:
        - name: application
          image: application
          env: [{ name: PGHOST, value: 127.0.0.1 }]
      initContainers:
        - name: proxy
          image: baton
          restartPolicy: Always
          args:
            - proxy
            - --listen=127.0.0.1:5432
            - --http=$(POD_IP):8432
            - --nodes=baton-node-0.baton-node:5433,baton-node-1.baton-node:5433,baton-node-2.baton-node:5433
            - --node-ca=/etc/baton/tls/ca.crt
          env:
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          volumeMounts: [{ name: tls, mountPath: /etc/baton/tls }]
          startupProbe: { httpGet: { path: /health, port: 8432 }, periodSeconds: 1, failureThreshold: 60 }
          livenessProbe: { httpGet: { path: /live, port: 8432 }, timeoutSeconds: 5 }
          resources: { requests: { cpu: 250m }, limits: { memory: 512Mi } }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            runAsNonRoot: true
            capabilities: { drop: [ALL] }
            seccompProfile: { type: RuntimeDefault }
