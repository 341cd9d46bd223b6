# The whole system on 307 machines

[docs/performance.md](../docs/performance.md#grid-scale-run) describes the deployment, the workload and the faults.

With 5,130 mounts no machine was saturated. The tail came from a replica that was cut off: proxies needed 25 s to notice,
workers then repeated their long poll through each proxy, and every new mount asked that replica for its first objects.
The last mount adopted a publish after 30 s, and p99 of the start time was 3.6 s. Shortening the proxy's poll gave 16 s and 3.6 s.
