# Signers. Node N dials kestrel-signer-N.kestrel-signer:7301, which listens on 0.0.0.0. See docs/signer.md#on-kubernetes.
apiVersion: v1
kind: Service
metadata: {name: kestrel-signer}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: kestrel-signer}
  ports: [{name: calls, port: 7301}]
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: kestrel-signer}
spec:
  podSelector: {matchLabels: {app: kestrel-signer}}
  ingress: [{from: [{podSelector: {matchLabels: {app: kestrel}}}], ports: [{port: 7301}]}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: kestrel-signer}
spec:
  serviceName: kestrel-signer
  replicas: 4
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: kestrel-signer}}
  template:
    metadata: {labels: {app: kestrel-signer}}
    spec:
      automountServiceAccountToken: false
      # With the default policy, each mount would make the key readable by its group.
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        # A signer witnesses its node only from another machine.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchExpressions: [{key: app, operator: In, values: [kestrel, kestrel-signer]}]}}
      initContainers:
        - name: home
          image: kestrel
          # The secret holds each pod's files as POD.FILE, and its node's key as an empty POD.allowed.KEY. One that is as it was last taken stays out.
          command: [sh, -ec, 'for file in /secret/"$HOSTNAME".*; do name=${file#/secret/"$HOSTNAME".}; case $name in allowed.*) name=allowed/${name#allowed.};; esac; cmp -s "$file" "/volume/home/taken/$name" || for to in /volume/home /volume/home/taken; do install -D -m 600 "$file" "$to/$name"; sync "$to/$name"; done; done']
          volumeMounts: [{name: volume, mountPath: /volume}, {name: secret, mountPath: /secret}]
      containers:
        - name: signer
          image: kestrel
          args: [signer, --home, /volume/home]
          # The budget in nodes.yaml goes by this, so it gives the node time to come back to its signer.
          readinessProbe: {tcpSocket: {port: 7301}, initialDelaySeconds: 30}
          resources: {requests: {cpu: 250m, memory: 256Mi}, limits: {memory: 256Mi}}
          volumeMounts: [{name: volume, mountPath: /volume}, {name: memory, mountPath: /dev/shm}]
      volumes:
        - {name: secret, secret: {secretName: kestrel-signer}}
        # The machine's own, so that a new pod finds the witness. With a pod's own, each update makes the node start afresh.
        - {name: memory, hostPath: {path: /dev/shm, type: Directory}}
  volumeClaimTemplates:
    - metadata: {name: volume}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
