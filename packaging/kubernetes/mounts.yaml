# Mounts the repositories of the ConfigMap zenith-repositories, on nodes without Zenith's package.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: zenith-mounts, namespace: zenith}
spec:
  selector: {matchLabels: {app: zenith-mounts}}
  # The volumes of a node end with this pod, so drain the node before you delete it.
  updateStrategy: {type: OnDelete}
  template:
    metadata: {labels: {app: zenith-mounts}}
    spec:
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      tolerations: [{operator: Exists}]
      hostPID: true  # A mount daemon tells from /proc which readers are pinned.
      hostNetwork: true
      containers:
        - name: mounts
          image: zenith-csi:0.5.0
          command: [mount-repositories, /etc/zenith/repositories, /mounts]
          securityContext: {privileged: true}
          volumeMounts:
            - {name: repositories, mountPath: /etc/zenith/repositories}
            - {name: mounts, mountPath: /mounts, mountPropagation: Bidirectional}
            - {name: cache, mountPath: /var/cache/zenith}
            - {name: state, mountPath: /var/lib/zenith-mount}
      volumes:
        - {name: repositories, configMap: {name: zenith-repositories}}
        - {name: mounts, hostPath: {path: /var/lib/zenith-csi/mounts, type: DirectoryOrCreate}}
        - {name: cache, hostPath: {path: /var/cache/zenith, type: DirectoryOrCreate}}
        - {name: state, hostPath: {path: /var/lib/zenith-mount, type: DirectoryOrCreate}}
