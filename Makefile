PYTHON ?= python3
BIN := .venv/bin
# Tests that run in real time get a core for each of their processes.
WORKERS = $(shell $(PYTHON) -c "import os; print(max(1, os.cpu_count() // 6))")

.PHONY: demo test lint install

demo: .venv/run
	$(BIN)/draftcell demo

test: .venv/dev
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
