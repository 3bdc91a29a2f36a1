PYTHON ?= python3
BIN := .venv/bin
NATIVE_SOURCES := $(shell find src/tenbridge/_native -name '*.[ch]')
# Process tests start about 15 servers each, so one pytest worker gets four cores.
TEST_WORKERS ?= $(shell $(PYTHON) -c "import os; print(min(8, max(1, len(os.sched_getaffinity(0)) // 4)))")
# These runs check that answers are timely, so they share no cores with other tests.
FAULT_RUNS := tests/faults/test_short_run.py
FAULT_WORKERS := $(if $(filter 1 2 3,$(TEST_WORKERS)),1,2)
LOWEST_ENVIRONMENT := build/lowest-versions
# Together, these tests call every dependency of the package and of its documents, langchain and parquet extras.
LOWEST_TESTS ?= tests/audit/test_audit_log.py \
	tests/cli/test_commands.py::test_document_text_is_neither_markup_nor_escapes \
	tests/cluster/test_certificates.py tests/encoder/test_loading.py tests/index/test_version_index.py \
	tests/integrations tests/loading/test_extraction.py tests/loading/test_parquet.py tests/security/test_oidc.py \
	tests/storage/test_database.py tests/training/test_secure_aggregation.py tests/transport tests/web

.PHONY: install demo test test-lowest-versions test-sanitizers lint format schema release-schema

install: .venv/installed

.venv/installed: pyproject.toml setup.py $(NATIVE_SOURCES)
	test -x $(BIN)/python || $(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --editable '.[dev]'
	touch $@

demo: install
	$(BIN)/tenbridge demo

test: install
	OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1 $(BIN)/pytest --numprocesses $(TEST_WORKERS) --dist loadfile \
		--ignore $(FAULT_RUNS)
	OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1 $(BIN)/pytest --numprocesses $(FAULT_WORKERS) $(FAULT_RUNS)

test-lowest-versions: install
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python $(LOWEST_ENVIRONMENT)
	$(BIN)/uv pip compile --quiet pyproject.toml --extra documents --extra langchain --extra parquet \
		--resolution lowest-direct --output-file $(LOWEST_ENVIRONMENT)/constraints.txt
	$(BIN)/uv pip install --quiet --python $(LOWEST_ENVIRONMENT) \
		--constraints $(LOWEST_ENVIRONMENT)/constraints.txt --editable '.[test]'
	OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1 $(LOWEST_ENVIRONMENT)/bin/pytest \
		--numprocesses 2 --dist loadfile $(LOWEST_TESTS)

test-sanitizers: install
	PYTHON=$(BIN)/python sh tests/index/run_sanitizers.sh

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

format: install
	$(BIN)/ruff format .
	$(BIN)/ruff check --fix .

schema: install
	$(BIN)/python -m tests.formats.schema

release-schema: install
	$(BIN)/python -m tests.formats.schema release
