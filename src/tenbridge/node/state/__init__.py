"""What a node serves from: replicas, indexes, models, the rollout record and the policy."""
