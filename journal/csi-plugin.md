# The plugin for Kubernetes

**Problem.** Pods could use only `hostPath`, which shows the live tree, so they were not pinned. A FUSE daemon in a plugin's container dies with
each upgrade of that plugin, and takes the volumes of running pods with it.

Only the last option was built.

| Design | Why not |
|---|---|
| A mount per volume, in the plugin's container | A daemon and a cold kernel cache per pod, and none survives the plugin. |
| The plugin starts daemons on the host, outside its cgroup | It would depend on each distribution's init system, and escape the cluster's accounting. |
| **A bind mount of `.zenith/revisions/N` of a mount that the node has** | Nodes without the package need a second DaemonSet, whose upgrade needs a drain. |

The plugin keeps no state beside the mount table. It answers the kubelet's registration itself, which saves a sidecar image. Its two `.proto`
files declare only the fields that it uses. gRPC is linked only into `zenith-csi`, which no package holds.

## The run with a real kubelet

Kubernetes 1.34.3 from conda-forge and Debian's containerd 1.6.20 ran on one machine, in private namespaces with read-only cgroups, with both
manifests and the image of `scripts/build-image`. Pods of user 1234 with and without a tag kept revisions 1 and 2 across a publish and a rollout of
the plugin, a later pod got revision 3, and deleting them left no mount. An absent tag appeared as the pod's event. PersistentVolumes, a pod
network and several nodes were not tried. CI does not repeat this run, because it needs about 1 GB of programs.
