# Second attempts, and slow machines

## The simulation

`benchmarks.simulation` runs the real `FlatFanout`, `SearchService`, `ShardRoutes` and `BackupRequests` on simulated event loops, scan threads, audit logs and connections.
Each processor stalls for log-normal times with a median of 3 ms, for a share of the time that is drawn from the steal measured on [149 machines](where-the-time-goes.md#40m-documents-with-a5103a66).
A callback takes 60 µs, a message 70 µs and an audit write 0.8 ms. 1% of the queries cost ten typical scans. These values are estimates; only the steal was measured.
