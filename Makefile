PYTHON ?= python3
BIN := .venv/bin
NATIVE_SOURCES := $(shell find src/tenbridge/_native -name '*.[ch]')
# Process tests start about 15 servers each, which mostly wait, so one pytest worker gets three cores.
TEST_WORKERS ?= $(shell $(PYTHON) -c "import os; print(min(10, max(1, len(os.sched_getaffinity(0)) // 3)))")
# By default xdist starts the files with the fewest tests last, and those are the slowest.
DISTRIBUTION_OPTIONS := --numprocesses $(TEST_WORKERS) --dist loadfile --no-loadscope-reorder
SINGLE_THREADED := OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1
# These runs check that answers are timely, so they share no cores with other tests.
FAULT_RUNS := tests/faults/test_short_run.py
FAULT_WORKERS := $(if $(filter 1 2 3 4,$(TEST_WORKERS)),1,2)
LOWEST_ENVIRONMENT := build/lowest-versions
# Together, these tests call every dependency of the package and of its documents, langchain and parquet extras.
LOWEST_TESTS ?= tests/audit/test_audit_log.py \
	tests/cli/test_commands.py::test_document_text_is_neither_markup_nor_escapes \
	tests/cluster/test_certificates.py tests/encoder/test_loading.py tests/index/test_version_index.py \
	tests/integrations tests/loading/test_extraction.py tests/loading/test_parquet.py \
	tests/loading/test_emails.py tests/loading/test_pdf_files.py tests/loading/test_word_files.py \
	tests/loading/test_workbooks.py tests/security/test_oidc.py \
	tests/storage/test_database.py tests/training/test_secure_aggregation.py tests/transport tests/web

.PHONY: install bytecode demo test test-lowest-versions test-sanitizers lint format schema release-schema

install: .venv/installed

.venv/installed: pyproject.toml setup.py $(NATIVE_SOURCES)
	test -x $(BIN)/python || $(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --editable '.[dev]'
	touch $@

# Under PYTHONDONTWRITEBYTECODE, every server of every test would otherwise compile the package again.
bytecode: install
	$(BIN)/python -m compileall -q src benchmarks

demo: install
	$(BIN)/tenbridge demo

test: bytecode
	$(SINGLE_THREADED) $(BIN)/pytest $(DISTRIBUTION_OPTIONS) --ignore $(FAULT_RUNS)
	$(SINGLE_THREADED) $(BIN)/pytest --numprocesses $(FAULT_WORKERS) $(FAULT_RUNS)

test-lowest-versions: bytecode
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python $(LOWEST_ENVIRONMENT)
	$(BIN)/uv pip compile --quiet pyproject.toml --extra documents --extra langchain --extra parquet \
		--resolution lowest-direct --output-file $(LOWEST_ENVIRONMENT)/constraints.txt
	$(BIN)/uv pip install --quiet --compile-bytecode --python $(LOWEST_ENVIRONMENT) \
		--constraints $(LOWEST_ENVIRONMENT)/constraints.txt --editable '.[test]'
	$(SINGLE_THREADED) $(LOWEST_ENVIRONMENT)/bin/pytest $(DISTRIBUTION_OPTIONS) $(LOWEST_TESTS)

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
