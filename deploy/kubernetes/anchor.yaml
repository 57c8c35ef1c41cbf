# The anchor's members. Pod N's URL is http://kestrel-anchor-N.kestrel-anchor:7100. See docs/operating.md#in-containers.
apiVersion: v1
kind: Service
metadata: {name: kestrel-anchor}
spec:
  clusterIP: None
  # A pod becomes ready only once the others can reach it.
  publishNotReadyAddresses: true
  selector: {app: kestrel-anchor}
  ports: [{name: api, port: 7100}]
---
apiVersion: v1
kind: Service
metadata: {name: kestrel-anchor-api}
spec:
  selector: {app: kestrel-anchor}
  ports: [{name: api, port: 7100}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: kestrel-anchor}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: kestrel-anchor}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: kestrel-anchor}
spec:
  serviceName: kestrel-anchor
  replicas: 3
  # No pod is ready without a quorum, so they must start side by side. Updates still go one at a time.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: kestrel-anchor}}
  template:
    metadata: {labels: {app: kestrel-anchor}}
    spec:
      automountServiceAccountToken: false
      # With the default policy, each mount would make the key readable by its group.
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: kestrel-anchor}}}
      initContainers:
        - name: home
          image: kestrel
          # The secret holds each pod's files as POD.FILE or POD.keys.FILE. One that is as it was last taken stays out, or it would undo changes in the home.
          command: [sh, -ec, 'for file in /secret/"$HOSTNAME".*; do name=${file#/secret/"$HOSTNAME".}; case $name in keys.*) name=keys/${name#keys.};; esac; cmp -s "$file" "/volume/home/taken/$name" || for to in /volume/home /volume/home/taken; do install -D -m 600 "$file" "$to/$name"; sync "$to/$name"; done; done']
          volumeMounts: [{name: volume, mountPath: /volume}, {name: secret, mountPath: /secret}]
      containers:
        - name: anchor
          image: kestrel
          args: [anchor, --home, /volume/home]
          # The note of the last reset, where a reboot leaves it.
          env: [{name: XDG_CACHE_HOME, value: /volume/cache}]
          resources: {requests: {cpu: 1, memory: 2Gi}, limits: {memory: 2Gi}}
          readinessProbe: {httpGet: {path: /readyz, port: 7100}, periodSeconds: 2}
          # Never /readyz, which fails for causes that a restart makes worse.
          livenessProbe: {httpGet: {path: /healthz, port: 7100}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          startupProbe: {httpGet: {path: /healthz, port: 7100}, periodSeconds: 2, failureThreshold: 1800}
          volumeMounts: [{name: volume, mountPath: /volume}, {name: memory, mountPath: /dev/shm}]
      volumes:
        # The machine's own, so that a new pod on a restored volume still knows of the last reset.
        - {name: memory, hostPath: {path: /dev/shm, type: Directory}}
        - {name: secret, secret: {secretName: kestrel-anchor}}
  volumeClaimTemplates:
    - metadata: {name: volume}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 50Gi}}}
