PYTHON ?= python3
BIN := .venv/bin
export PATH := $(PATH):$(CURDIR)/.venv/tools
# Tests that run in real time get a core for each of their processes.
WORKERS = $(shell $(PYTHON) -c "import os; print(max(1, len(getattr(os, 'sched_getaffinity', lambda _: range(os.cpu_count()))(0)) // 6))")

.PHONY: demo test lint install

demo: .venv/run
	$(BIN)/draftcell demo

test: .venv/dev
	@.ci/get-etcd .venv/tools
	$(BIN)/pytest -q -n auto --maxprocesses 12 -m "not cluster"
	$(BIN)/pytest -q -n $(WORKERS) -m cluster

lint: .venv/dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

install: .venv/dev

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/run: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install -q -e .
	touch $@

.venv/dev: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install -q -e ".[dev]"
	touch $@ .venv/run
