"""vLLM with a process for each of two workers."""

from contextlib import closing
from pathlib import Path

import psutil
import pytest
from model_tools import Session
from real_fleet import until
from vllm_engine.test_engine import PLAIN, on_vllm, vllm_processes

from draftcell.errors import UserError

pytestmark = [pytest.mark.models, pytest.mark.vllm]


def test_no_file_is_left_to_hold_text_and_a_workers_death_ends_the_engine(runner, tiny_model, monkeypatch):
    monkeypatch.setenv("VLLM_CPU_OMP_THREADS_BIND", "nobind")  # or it wants a NUMA node for each
    earlier = psutil.Process().children()
    bench = on_vllm(runner, tiny_model, "--tensor-parallel-size", "2")
    with closing(bench.verifier):
        assert bench.finish([Session(PLAIN)])[0].tokens
        [engine] = [each for each in vllm_processes() if each not in earlier]
        workers = [each for each in engine.children() if "Worker" in each.name()]
        mapped = {each.path for process in (engine, *workers) for each in process.memory_maps()}
        shared = [path for path in mapped if path.startswith("/dev/shm/")]
        assert shared and not any(Path(path).exists() for path in shared)
        workers[-1].kill()
        until(lambda: not bench.verifier._backend.running, 120)


def test_speculative_decoding_is_refused_by_its_short_flags_too(runner, tiny_model):
    with pytest.raises(UserError, match="may not turn on speculative decoding"):
        on_vllm(runner, tiny_model, "--spec-method", "ngram", "--spec-tokens", "3")
