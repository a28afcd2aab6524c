# Three mirrors. They are known by their names, which outlast their pods' addresses.

apiVersion: v1
kind: Service
metadata: { name: baton-storage }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: baton-storage }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: baton-storage }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: baton-storage } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: baton-storage }
spec:
  serviceName: baton-storage
  replicas: 3
  # None is ready until most of them run.
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: baton-storage } }
  template:
    metadata: { labels: { app: baton-storage } }
    spec:
      automountServiceAccountToken: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: baton-storage } }
      securityContext: { fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch }
      volumes: [{ name: secrets, secret: { secretName: baton } }]
      containers:
        - name: storage
          image: baton
          args:
            - storage
            - --dir=/data/storage
            - --listen=$(POD_IP):6433
            - --http=$(POD_IP):8433
            - --mirrors=baton-storage-0.baton-storage:6433,baton-storage-1.baton-storage:6433,baton-storage-2.baton-storage:6433
          env:
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: BATON_SECRET_FILE, value: /etc/baton/secrets/BATON_SECRET }
            - { name: BATON_OTHER_SECRET_FILE, value: /etc/baton/secrets/BATON_OTHER_SECRET }
          envFrom:
            - configMapRef: { name: baton-create, optional: true }
          readinessProbe: { httpGet: { path: /health, port: 8433 }, periodSeconds: 1 }
          livenessProbe: { httpGet: { path: /live, port: 8433 }, timeoutSeconds: 5 }
          resources: { requests: { cpu: "2" }, limits: { memory: 4Gi } }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: secrets, mountPath: /etc/baton/secrets, readOnly: true }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            runAsNonRoot: true
            capabilities: { drop: [ALL] }
            seccompProfile: { type: RuntimeDefault }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 100Gi } }
