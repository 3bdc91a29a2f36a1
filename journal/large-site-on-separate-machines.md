# A large site, and its resize, on separate machines

## Questions

Two failures at scale were never explained, and one 32-core machine cannot explain them: there, the nodes, the gateways and the driver compete for the same cores.

1. A site of 30M documents missed 22 to 25% of 1,500 queries/s. Does it serve 1,500 and 3,000 on the machines that the sizing guide prescribes, and with how much CPU?
2. A resize from 3 to 6 nodes at 5M documents failed 1.7% of the searches, and the next, to 12, timed out. Do both succeed when each node has its own machine?
