#!/bin/sh
# Runs the tests of the indexes and the transport against C modules built with AddressSanitizer and UndefinedBehaviorSanitizer.
# `make test-sanitizers` runs it from the repository root. Arguments are passed to pytest.
set -eu
python=${PYTHON:-python3}
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT

sanitizers="-fsanitize=address,undefined,float-cast-overflow -fno-sanitize-recover=all"
cp -r src/tenbridge "$build_directory"
CFLAGS="$sanitizers -g" LDFLAGS="$sanitizers" "$python" setup.py --quiet build_ext --force \
    --build-lib "$build_directory" --build-temp "$build_directory/objects"

# PYTHONMALLOC makes every Python allocation visible to the sanitizer. The interpreter itself leaks.
LD_PRELOAD=$(cc -print-file-name=libasan.so) ASAN_OPTIONS=detect_leaks=0 PYTHONMALLOC=malloc \
    PYTHONPATH=$build_directory "$python" -m pytest --capture=sys tests/index \
    tests/storage/test_row_table.py tests/terms/test_shard_terms.py tests/terms/test_spellings.py \
    tests/terms/test_text_properties.py tests/terms/test_hybrid_scan.py tests/encoder/test_lexical.py \
    tests/terms/test_damaged_segments.py tests/terms/test_readings.py tests/terms/test_matcher.py \
    tests/search/test_scan_pool.py tests/terms/test_key_search.py tests/terms/test_names.py \
    tests/transport/test_frames.py tests/transport/test_streams.py tests/transport/test_network.py \
    tests/terms/test_id_hashes.py tests/terms/test_joined_numbers.py "$@"
