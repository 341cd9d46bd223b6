# The CSI plugin removed its successor's socket

**Symptom.** If a new plugin started before the old one had ended, as after a forced deletion of its pod, the node had no socket afterwards. The new
plugin kept running, so nothing restarted it, and no pod could get a volume.

**Cause.** The plugin removed the socket's path at its end, although the successor had replaced the socket.

**Fix.** It removes the path only if that still has its own inode.

**Test.** `test_plugin_that_ends_after_its_successor_has_started_leaves_the_socket`.
