# The nodes. They keep only spilled rows on disk, and are a StatefulSet only for their numbers.

apiVersion: v1
kind: Service
metadata: { name: baton-node }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: baton-node }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: baton-node }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: baton-node } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: baton-node }
spec:
  serviceName: baton-node
  replicas: 3
  # None is ready until most of them run.
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: baton-node } }
  template:
    metadata: { labels: { app: baton-node } }
    spec:
      automountServiceAccountToken: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: baton-node } }
      volumes:
        - { name: secrets, secret: { secretName: baton } }
        - { name: tls, secret: { secretName: baton-node } }
        - { name: spill, emptyDir: {} }
      containers:
        - name: node
          image: baton
          args:
            - node
            - --id=$(POD_INDEX)
            - --sql=$(POD_IP):5433
            - --advertise-sql=baton-node-$(POD_INDEX).baton-node:5433
            - --tls-cert=/etc/baton/tls/tls.crt
            - --tls-key=/etc/baton/tls/tls.key
            - --peer=$(POD_IP):7433
            - --http=$(POD_IP):8433
            - --storage=baton-storage-0.baton-storage:6433,baton-storage-1.baton-storage:6433,baton-storage-2.baton-storage:6433
          env:
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - name: POD_INDEX
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
            - { name: BATON_SECRET_FILE, value: /etc/baton/secrets/BATON_SECRET }
            - { name: BATON_OTHER_SECRET_FILE, value: /etc/baton/secrets/BATON_OTHER_SECRET }
            - { name: BATON_PASSWORD_FILE, value: /etc/baton/secrets/BATON_PASSWORD }
          volumeMounts:
            - { name: secrets, mountPath: /etc/baton/secrets, readOnly: true }
            - { name: tls, mountPath: /etc/baton/tls }
            - { name: spill, mountPath: /var/tmp }
          readinessProbe: { httpGet: { path: /health, port: 8433 }, periodSeconds: 1 }
          livenessProbe: { httpGet: { path: /live, port: 8433 }, timeoutSeconds: 5 }
          # A limit on the processor would stall the node, and so get it evicted.
          resources: { requests: { cpu: "4" }, limits: { memory: 8Gi } }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            runAsNonRoot: true
            capabilities: { drop: [ALL] }
            seccompProfile: { type: RuntimeDefault }
