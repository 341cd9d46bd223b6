# The node plugin. It holds no state, so running pods do not notice its restart or upgrade.
apiVersion: v1
kind: Namespace
metadata:
  name: zenith
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata: {name: csi.zenith}
spec:
  attachRequired: false
  fsGroupPolicy: None
  volumeLifecycleModes: [Ephemeral, Persistent]
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: zenith-csi, namespace: zenith}
spec:
  selector: {matchLabels: {app: zenith-csi}}
  template:
    metadata: {labels: {app: zenith-csi}}
    spec:
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      tolerations: [{operator: Exists}]
      hostNetwork: true  # It uses no network, and so need not wait for the pod network.
      containers:
        - name: plugin
          image: zenith-csi:0.5.0
          command: [zenith-csi, --node=$(NODE_NAME), --mounts=/mounts]
          env: [{name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}]
          securityContext: {privileged: true}
          volumeMounts:
            - {name: registry, mountPath: /var/lib/kubelet/plugins_registry}
            - {name: pods, mountPath: /var/lib/kubelet/pods, mountPropagation: Bidirectional}
            - {name: mounts, mountPath: /mounts, mountPropagation: HostToContainer}
      volumes:
        - {name: registry, hostPath: {path: /var/lib/kubelet/plugins_registry, type: Directory}}
        - {name: pods, hostPath: {path: /var/lib/kubelet/pods, type: Directory}}
        # For nodes that mount the repositories themselves, name that directory, such as /cvmfs.
        - {name: mounts, hostPath: {path: /var/lib/zenith-csi/mounts, type: DirectoryOrCreate}}
