PYTHON ?= python3
BIN := .venv/bin
INSTALL := $(BIN)/pip install -q -c constraints.txt
export PATH := $(PATH):$(CURDIR)/.venv/tools
# Tests start hundreds of processes. Each would compile the source again, and spin a BLAS thread on every core.
unexport PYTHONDONTWRITEBYTECODE
test-%: export OPENBLAS_NUM_THREADS = 1
CORES = $(shell $(PYTHON) -c "import os; print(len(getattr(os, 'sched_getaffinity', lambda _: range(os.cpu_count()))(0)))")
# Tests that run in real time get a core for each of their processes.
WORKERS = $(shell $(PYTHON) -c "print(max(1, $(CORES) // 6))")
VIRTUAL = $(addprefix tests/,sim model control checker core guess replication study fuzz/test_phone_messages.py fuzz/test_server_messages.py \
	uplink/test_pacing.py client/test_patience.py)

.PHONY: demo test test-virtual test-real test-cluster test-unit test-models test-vllm lint install install-models install-vllm lock

demo: .venv/run
	$(BIN)/draftcell demo

test: .venv/dev
	@.ci/get-tools .venv/tools
	@$(MAKE) --no-print-directory --keep-going -j2 test-virtual test-real

# Nothing in virtual time minds being slow, so these take the CPU that the others leave idle.
# On two cores that can be none for a quarter of an hour.
# A heap in huge pages makes a large fleet about 8% quicker.
test-virtual: export PYTHONMALLOC = malloc
test-virtual: export GLIBC_TUNABLES = glibc.malloc.hugetlb=1
test-virtual:
	nice -n 19 $(BIN)/pytest -q -n $(CORES) --maxprocesses 12 --dist worksteal --timeout 3600 -m "not cluster and not models" $(VIRTUAL)

test-real:
	@$(MAKE) --no-print-directory --keep-going -j1 test-cluster test-unit test-models test-vllm

test-cluster:
	$(BIN)/pytest -q -n $(WORKERS) -m "cluster and not models"

test-unit:
	$(BIN)/pytest -q -n $(CORES) --maxprocesses 12 -m "not cluster and not models" $(addprefix --ignore=,$(VIRTUAL))

test-models:
	$(BIN)/pytest -q -m "models and not vllm"

test-vllm:
	$(BIN)/pytest -q -n $(WORKERS) --maxprocesses 4 --dist loadscope tests/vllm_engine -m vllm

lint: .venv/dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-cache

# pip compiles a wheel's source, but not an editable one's. Where Python may write no bytecode, every start would.
install: .venv/dev
	$(BIN)/python -m compileall -q src

# Point pip at PyTorch's CPU builds to save gigabytes of CUDA libraries.
install-models: install
	$(INSTALL) --no-build-isolation -e ".[models]"

# vLLM wants other versions of transformers and numba than draftcell does, so it has an environment of its own.
install-vllm: .venv/vllm/installed

.venv/vllm/installed: .ci/vllm-requirements.txt
	$(PYTHON) -m venv --clear .venv/vllm
	.venv/vllm/bin/pip install -q --no-deps --no-compile -r $<
	touch $@

# Needs uv. It keeps the versions that are pinned already, unless you add UPGRADE="--upgrade-package NAME".
lock:
	uv pip compile -q pyproject.toml --all-extras --no-extra vllm --group build --universal --python-version 3.11 \
		--no-annotate --custom-compile-command "make lock" -o constraints.txt $(UPGRADE)

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/build: pyproject.toml constraints.txt | $(BIN)/pip
	$(INSTALL) editables hatchling
	touch $@

.venv/run: .venv/build
	$(INSTALL) --no-build-isolation -e .
	touch $@

.venv/dev: .venv/build
	$(INSTALL) --no-build-isolation -e ".[dev]"
	touch $@ .venv/run
