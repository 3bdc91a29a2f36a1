PYTHON ?= python3
BIN := .venv/bin
NATIVE_SOURCES := $(shell find src/tenbridge/_native -name '*.[ch]')
# Process tests start about 15 servers each, so one pytest worker gets four cores.
TEST_WORKERS ?= $(shell $(PYTHON) -c "import os; print(min(8, max(1, len(os.sched_getaffinity(0)) // 4)))")

.PHONY: install demo test test-sanitizers lint format

install: .venv/installed

.venv/installed: pyproject.toml setup.py $(NATIVE_SOURCES)
	test -x $(BIN)/python || $(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --editable '.[dev]'
	touch $@

demo: install
	$(BIN)/tenbridge demo

test: install
	OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1 $(BIN)/pytest --numprocesses $(TEST_WORKERS) --dist loadfile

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
