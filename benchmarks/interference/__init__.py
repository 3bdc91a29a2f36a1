"""What writes, migrations, restarts and power losses cost the searches of a local cluster."""
