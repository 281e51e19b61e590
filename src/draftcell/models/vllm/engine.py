"""vLLM's process: it loads the model as `vllm serve` would, and then runs the passes that its server sends."""

import os
import traceback
from multiprocessing.connection import Connection
from typing import Any, NoReturn

import msgspec

from draftcell.models.plugin.find import describe
from draftcell.models.plugin.interfaces import EngineError
from draftcell.models.vllm.config import check_config, config_digest
from draftcell.models.vllm.cores import unbind
from draftcell.models.vllm.messages import Loaded, StartVllm
from draftcell.models.vllm.shared_memory import shared_files, unlink_own
from draftcell.protocol.phone import encode

TESTED_RELEASES = ("0.32.0",)
WORKER = "draftcell.models.vllm.worker.Passes"
CPU_BLOCK_TOKENS = 32  # vLLM's own 128 would waste most of a short text's blocks
# The arguments that the server sets itself, each with what an operator should do instead.
REFUSED = {
    "model": "model.name names the model",
    "revision": "model.name takes NAME@REVISION",
    "max_model_len": "set model.context_tokens",
    "max_num_seqs": "set model.max_batch",
    "max_num_batched_tokens": "set model.max_batch_tokens",
    "worker_extension_cls": "the server has an extension of its own",
}


def check_release(version: str) -> str:
    """The release without its build, such as +cpu. The server drives vLLM's internals, which change in each."""
    release = version.partition("+")[0]
    if release not in TESTED_RELEASES:
        tested = " or ".join(TESTED_RELEASES)
        raise EngineError(f"it has vLLM {version}, and this release of draftcell works only with vLLM {tested}")
    return release


def engine_arguments(start: StartVllm, on_cpu: bool) -> Any:
    """The operator's arguments, with defaults that give exact replies, and the limits that the server plans by."""
    from vllm import EngineArgs
    from vllm.utils.argparse_utils import FlexibleArgumentParser

    class Parser(FlexibleArgumentParser):  # type: ignore[misc]
        def error(self, message: str) -> NoReturn:
            raise EngineError(f"model.vllm_args: {message}")

    parser = EngineArgs.add_cli_args(Parser(add_help=False))
    if on_cpu:
        # Compiling made each start take 160 s in place of 25. Give --no-enforce-eager to have it. See journal/vllm.md.
        parser.set_defaults(enforce_eager=True)
    usual, given = parser.parse_args([]), parser.parse_args(list(start.arguments))
    for name, advice in REFUSED.items():
        if getattr(given, name) != getattr(usual, name):
            raise EngineError(f"model.vllm_args may not have --{name.replace('_', '-')}: {advice}")
    given.model = start.folder
    arguments = EngineArgs.from_cli_args(given)
    if on_cpu:
        arguments.block_size = arguments.block_size or CPU_BLOCK_TOKENS
        arguments.kv_cache_memory_bytes = arguments.kv_cache_memory_bytes or start.cache_mb * 2**20
        if start.exact and arguments.dtype == "auto":
            arguments.dtype = "float32"  # a CPU has no batch invariance, and in 16 bits its rounding changes replies
    arguments.skip_tokenizer_init = True
    arguments.use_tqdm_on_load = False
    arguments.enable_prefix_caching = False
    arguments.async_scheduling = False
    arguments.disable_hybrid_kv_cache_manager = True  # so that one list of blocks serves every layer
    arguments.worker_extension_cls = WORKER
    arguments.max_num_seqs = start.max_batch
    arguments.max_num_batched_tokens = start.pass_tokens
    arguments.num_gpu_blocks_override = start.blocks or arguments.num_gpu_blocks_override
    arguments.max_model_len = min(start.context_tokens, arguments.create_model_config().max_model_len)
    return arguments


def load(start: StartVllm) -> tuple[Any, Loaded]:
    """vLLM's executor, with the weights loaded, the cache allocated and its graphs captured."""
    cores = os.sched_getaffinity(0)

    import vllm

    release = check_release(vllm.__version__)

    import torch

    bind = unbind(cores)

    from vllm.platforms import current_platform

    on_cpu = current_platform.is_cpu()
    if start.exact and not on_cpu:
        os.environ["VLLM_BATCH_INVARIANT"] = "1"  # some kernels read it as they are imported

    from vllm.v1.engine.core import EngineCore
    from vllm.v1.executor import Executor
    from vllm.v1.kv_cache_interface import AttentionSpec

    config = engine_arguments(start, on_cpu).create_engine_config()
    check_config(config)
    shared_before = shared_files()
    core = EngineCore(config, Executor.get_class(config), log_stats=False)
    # With a worker gone no pass can run, and the server watches only this process.
    core.model_executor.register_failure_callback(lambda: os._exit(1))
    cache = core.scheduler.kv_cache_config
    specs = [group.kv_cache_spec for group in cache.kv_cache_groups]
    if len(specs) != 1 or not isinstance(specs[0], AttentionSpec) or not config.scheduler_config.enable_chunked_prefill:
        raise EngineError("only a model whose layers all have causal attention can take back a wrong draft")
    core.model_executor.collective_rpc("take_over")
    unlink_own(shared_files() - shared_before)
    if on_cpu and config.parallel_config.tensor_parallel_size == 1:  # so this thread is the one that runs the model
        bind()

    model = config.model_config
    settings = {
        "quantization": model.quantization,
        "cache": config.cache_config.cache_dtype.replace("auto", ""),
        "overrides": model.hf_overrides,
    }
    changed = "".join(f" {name}={value}" for name, value in settings.items() if value)
    device = torch.backends.cpu.get_cpu_capability() if on_cpu else current_platform.get_device_name()
    loaded = Loaded(
        arithmetic=f"vLLM {release} {str(model.dtype).removeprefix('torch.')}{changed}",
        device=f"{config.parallel_config.tensor_parallel_size} x {device}",
        config=config_digest(config),
        vocabulary=model.get_vocab_size(),
        context_tokens=model.max_model_len,
        blocks=cache.num_blocks,
        block_tokens=specs[0].block_size,
    )
    return core.model_executor, loaded


def main(server: Connection) -> None:
    """A pass that raises ends the process, since nobody knows what its cache then holds."""
    try:
        executor, loaded = load(msgspec.msgpack.decode(server.recv_bytes(), type=StartVllm))
    except Exception as error:
        if not isinstance(error, EngineError):
            traceback.print_exc()
        server.send_bytes(encode(describe(error)))
        return
    server.send_bytes(encode(loaded))
    while True:  # no variable holds a rider's text while it waits
        server.send_bytes(executor.collective_rpc("run_pass", args=(server.recv_bytes(),))[0])
        executor.collective_rpc("end_pass")  # while the server plans the next
