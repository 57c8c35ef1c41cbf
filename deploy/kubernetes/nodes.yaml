# Nodes. Pod N advertises kestrel-N.kestrel:7201, and listens on 0.0.0.0. See docs/operating.md#in-containers.
apiVersion: v1
kind: Service
metadata: {name: kestrel}
spec:
  clusterIP: None
  # A pod becomes ready only once the others can reach it.
  publishNotReadyAddresses: true
  selector: {app: kestrel}
  ports: [{name: peers, port: 7201}]
---
apiVersion: v1
kind: Service
metadata: {name: kestrel-api}
spec:
  selector: {app: kestrel}
  ports: [{name: api, port: 7101}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: kestrel}
spec:
  maxUnavailable: 1
  # A node stays ready without its signer, though it can't vote. So one budget counts both kinds of pod.
  selector: {matchExpressions: [{key: app, operator: In, values: [kestrel, kestrel-signer]}]}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: kestrel}
spec:
  serviceName: kestrel
  replicas: 4
  # No pod is ready without a quorum, so they must start side by side. Updates still go one at a time.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: kestrel}}
  template:
    metadata: {labels: {app: kestrel}}
    spec:
      automountServiceAccountToken: false
      # With the default policy, each mount would make the key readable by its group.
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: kestrel}}}
      initContainers:
        - name: home
          image: kestrel
          # The secret holds each pod's files as POD.FILE. One that is as it was last taken stays out, or it would undo changes in the home.
          command: [sh, -ec, 'for file in /secret/"$HOSTNAME".*; do name=${file#/secret/"$HOSTNAME".}; cmp -s "$file" "/volume/home/taken/$name" || for to in /volume/home /volume/home/taken; do install -D -m 600 "$file" "$to/$name"; sync "$to/$name"; done; done']
          volumeMounts: [{name: volume, mountPath: /volume}, {name: secret, mountPath: /secret}]
      containers:
        - name: node
          image: kestrel
          args: [node, --home, /volume/home]
          resources: {requests: {cpu: 2, memory: 8Gi}, limits: {memory: 8Gi}}
          readinessProbe: {httpGet: {path: /readyz, port: 7101}, periodSeconds: 2}
          # Never /readyz, which fails for causes that a restart makes worse.
          livenessProbe: {httpGet: {path: /healthz, port: 7101}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          startupProbe: {httpGet: {path: /healthz, port: 7101}, periodSeconds: 2, failureThreshold: 1800}
          volumeMounts: [{name: volume, mountPath: /volume}, {name: memory, mountPath: /dev/shm}]
      volumes:
        - {name: secret, secret: {secretName: kestrel}}
        # The machine's own, so that a new pod finds the witness. With a pod's own, each update counts as a reboot.
        - {name: memory, hostPath: {path: /dev/shm, type: Directory}}
  volumeClaimTemplates:
    - metadata: {name: volume}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 50Gi}}}
