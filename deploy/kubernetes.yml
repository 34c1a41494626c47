# Three stores, two nodes, an archiver and a relay on each game host, for Kubernetes 1.30 or later. docs/kubernetes.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: seqkv-store
spec:
  clusterIP: None
  # Stores become ready only through each other, and they serve while they are not ready.
  publishNotReadyAddresses: true
  selector: {app: seqkv-store}
  ports:
    - {name: store, port: 7500}
    - {name: admin, port: 7501}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: seqkv-store
spec:
  serviceName: seqkv-store
  replicas: 3
  # No store is ready until its peers run.
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget, and can delete one pod while another is down.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: seqkv-store}
  template:
    metadata:
      labels: {app: seqkv-store}
    spec:
      automountServiceAccountToken: false
      # The variables of a Service named seqkv-* could be taken for flags.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # After SIGTERM a store serves for up to 55 s, until it is safe to stop, and writes a checkpoint.
      terminationGracePeriodSeconds: 120
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: seqkv-store}
      containers:
        - name: store
          image: seqkv:v1.0.0
          args: [store]
          env:
            - {name: SEQKV_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: SEQKV_LISTEN, value: ":7500"}
            - {name: SEQKV_ADMIN_LISTEN, value: ":7501"}
            - {name: SEQKV_ADVERTISE, value: "$(SEQKV_NAME).seqkv-store:7500"}
            - name: SEQKV_PEERS
              value: seqkv-store-0.seqkv-store:7500,seqkv-store-1.seqkv-store:7500,seqkv-store-2.seqkv-store:7500
            - {name: SEQKV_DATA_DIR, value: "/var/lib/seqkv/data"}
            - {name: SEQKV_MEMORY, value: "6GiB"}
            - {name: SEQKV_TLS_DIR, value: /etc/seqkv/tls}
            - {name: SEQKV_TOKENS, value: /etc/seqkv/tokens/tokens}
            - {name: SEQKV_LOG_FORMAT, value: json}
          ports:
            - {name: store, containerPort: 7500}
            - {name: admin, containerPort: 7501}
          # Allows 30 minutes to replay the log.
          startupProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          # Never /readyz, which fails on every store while one is down.
          livenessProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          # Passes only while any one store can stop.
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/seqkv/tls, readOnly: true}
            - {name: tokens, mountPath: /etc/seqkv/tokens, readOnly: true}
            - {name: data, mountPath: /var/lib/seqkv}
      volumes:
        - {name: tls, secret: {secretName: seqkv-store-tls}}
        - {name: tokens, secret: {secretName: seqkv-tokens}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: seqkv-store
spec:
  maxUnavailable: 1
  # AlwaysAllow would evict the stores that hold the quorum, which are not ready while one is down.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {app: seqkv-store}
---
apiVersion: v1
kind: Service
metadata:
  name: seqkv
spec:
  selector: {app: seqkv-node}
  ports:
    - {name: api, port: 7400}
    - {name: resp, port: 7600}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: seqkv-node
spec:
  replicas: 2
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {app: seqkv-node}
  template:
    metadata:
      labels: {app: seqkv-node}
    spec:
      automountServiceAccountToken: false
      # The variables of a Service named seqkv-* could be taken for flags.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      terminationGracePeriodSeconds: 30
      containers:
        - name: node
          image: seqkv:v1.0.0
          args: [node]
          env:
            - {name: SEQKV_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: SEQKV_LISTEN, value: ":7400"}
            - {name: SEQKV_ADMIN_LISTEN, value: ":7402"}
            - {name: SEQKV_RESP_LISTEN, value: ":7600"}
            - name: SEQKV_STORES
              value: seqkv-store-0.seqkv-store:7500,seqkv-store-1.seqkv-store:7500,seqkv-store-2.seqkv-store:7500
            - {name: SEQKV_TLS_DIR, value: /etc/seqkv/tls}
            - {name: SEQKV_TOKENS, value: /etc/seqkv/tokens/tokens}
            - {name: SEQKV_LOG_FORMAT, value: json}
          ports:
            - {name: api, containerPort: 7400}
            - {name: admin, containerPort: 7402}
            - {name: resp, containerPort: 7600}
          startupProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          # The Service stops sending new connections before SIGTERM closes the listeners.
          lifecycle:
            preStop:
              sleep: {seconds: 5}
          resources:
            requests: {cpu: "1", memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/seqkv/tls, readOnly: true}
            - {name: tokens, mountPath: /etc/seqkv/tokens, readOnly: true}
      volumes:
        - {name: tls, secret: {secretName: seqkv-node-tls}}
        - {name: tokens, secret: {secretName: seqkv-tokens}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: seqkv-node
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: seqkv-node}
---
apiVersion: v1
kind: Service
metadata:
  name: seqkv-archive
spec:
  clusterIP: None
  # Prometheus must reach an archiver that is behind.
  publishNotReadyAddresses: true
  selector: {app: seqkv-archive}
  ports:
    - {name: admin, port: 7420}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: seqkv-archive
spec:
  serviceName: seqkv-archive
  replicas: 1
  # Otherwise an update would wait for an archiver that is not ready.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: seqkv-archive}
  template:
    metadata:
      labels: {app: seqkv-archive}
    spec:
      automountServiceAccountToken: false
      # The variables of a Service named seqkv-* could be taken for flags.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        # It exits, and is restarted, until 'seqkv init' has run.
        - name: archive
          image: seqkv:v1.0.0
          args: [archive]
          env:
            # For a bucket, set s3://BUCKET/PREFIX and the AWS_* variables, and remove the volume.
            - {name: SEQKV_TO, value: /var/lib/seqkv/archive}
            - {name: SEQKV_ADMIN_LISTEN, value: ":7420"}
            - name: SEQKV_STORES
              value: seqkv-store-0.seqkv-store:7500,seqkv-store-1.seqkv-store:7500,seqkv-store-2.seqkv-store:7500
            - {name: SEQKV_TLS_DIR, value: /etc/seqkv/tls}
            - {name: SEQKV_TOKENS, value: /etc/seqkv/tokens/tokens}
            - {name: SEQKV_LOG_FORMAT, value: json}
          ports:
            - {name: admin, containerPort: 7420}
          startupProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 30
          livenessProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          # Passes while the archive has a base and is at most 5 s behind.
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
            timeoutSeconds: 2
          resources:
            requests: {cpu: "1", memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/seqkv/tls, readOnly: true}
            - {name: tokens, mountPath: /etc/seqkv/tokens, readOnly: true}
            - {name: archive, mountPath: /var/lib/seqkv}
      volumes:
        # The archiver needs a cluster certificate.
        - {name: tls, secret: {secretName: seqkv-store-tls}}
        - {name: tokens, secret: {secretName: seqkv-tokens}}
  volumeClaimTemplates:
    - metadata:
        name: archive
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          # Has to hold nine bases and eight days of the log. Use a storage class that outlives the stores' disks.
          requests: {storage: 1Ti}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: seqkv-relay
spec:
  # The nodes of a relay that restarts use the stores meanwhile.
  updateStrategy:
    rollingUpdate: {maxUnavailable: 25%}
  selector:
    matchLabels: {app: seqkv-relay}
  template:
    metadata:
      labels: {app: seqkv-relay}
    spec:
      nodeSelector: {seqkv-relay: "true"}
      automountServiceAccountToken: false
      # The variables of a Service named seqkv-* could be taken for flags.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: relay
          image: seqkv:v1.0.0
          args: [relay]
          env:
            - {name: SEQKV_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: SEQKV_LISTEN, value: ":7450"}
            - {name: SEQKV_ADMIN_LISTEN, value: ":7452"}
            - name: SEQKV_STORES
              value: seqkv-store-0.seqkv-store:7500,seqkv-store-1.seqkv-store:7500,seqkv-store-2.seqkv-store:7500
            - {name: SEQKV_TLS_DIR, value: /etc/seqkv/tls}
            - {name: SEQKV_TOKENS, value: /etc/seqkv/tokens/tokens}
            - {name: SEQKV_LOG_FORMAT, value: json}
          ports:
            - {name: relay, containerPort: 7450, hostPort: 7450}
            - {name: admin, containerPort: 7452}
          livenessProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          # Passes while the relay reaches the leader of the log and a copy of every shard.
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: "1", memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/seqkv/tls, readOnly: true}
            - {name: tokens, mountPath: /etc/seqkv/tokens, readOnly: true}
      volumes:
        - {name: tls, secret: {secretName: seqkv-node-tls}}
        - {name: tokens, secret: {secretName: seqkv-tokens}}
