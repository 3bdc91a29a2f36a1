#!/bin/bash
# Loads the `site` profile on a machine whose disk holds only the documents. Run it as root.
# Usage: benchmarks/prepare_large_site.sh DIRECTORY TMPFS_DIRECTORY [arguments of benchmarks.run]
set -euo pipefail
directory=$1 memory_directory=$2
shift 2
mkdir -p "$memory_directory"
mount -t tmpfs -o huge=within_size,size=90% tmpfs "$memory_directory"
for node in site-00-node-{0..5}; do
    mkdir -p "$directory/cluster/data/$node"
    for name in indexes terms; do
        mkdir -p "$memory_directory/$node/$name"
        ln -s "$(realpath "$memory_directory")/$node/$name" "$directory/cluster/data/$node/$name"
    done
done
python -m benchmarks.run --profile site --nodes-per-site 6 --directory "$directory" --prepare-only "$@"
