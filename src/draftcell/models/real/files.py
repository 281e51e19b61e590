"""Finds a model's files. The hub is asked only for what the cache lacks, so a restart needs no outside service."""

import json
from pathlib import Path
from typing import Any
from zipfile import is_zipfile

from huggingface_hub import hf_hub_download, snapshot_download, try_to_load_from_cache
from safetensors import SafetensorError, safe_open

from draftcell.errors import UserError
from draftcell.textfile import LFS_POINTER, NOT_FETCHED, read_text

_TOKENIZER = "tokenizer.json"
_SETTINGS = ["*config.json", "special_tokens_map.json", "added_tokens.json", "*.jinja"]
_WEIGHTS = ["model*.safetensors", "model.safetensors.index.json"]
_MOST_CHARS = 256 << 20


class ModelFiles:
    """A folder, or one commit of a hub model. `NAME@REVISION` picks the commit; `NAME` keeps the one first fetched."""

    def __init__(self, name: str) -> None:
        self.name = name
        self._repository = ""
        self.folder = Path(name) if Path(name).is_dir() else self._fetch(name)
        settings = (path for pattern in _SETTINGS for path in sorted(self.folder.glob(pattern)))
        self.text_files = [self.folder / _TOKENIZER, *settings]
        for path in (*self.text_files, *sorted(self.folder.glob("*.index.json"))):
            _check_text(path)

    def _fetch(self, name: str) -> Path:
        if name.startswith(("/", ".")) or Path(name).exists():
            raise UserError(f"{name}: there is no such folder; a model is a folder of its files, or a name on the hub")
        self._repository, _, revision = name.partition("@")
        found = try_to_load_from_cache(self._repository, _TOKENIZER, revision=revision or None)
        if not isinstance(found, str):
            config = hf_hub_download(self._repository, "config.json", revision=revision or None)
            commit = Path(config).parent.name
            snapshot_download(self._repository, revision=commit, allow_patterns=_SETTINGS)
            found = hf_hub_download(self._repository, _TOKENIZER, revision=commit)  # last, so it marks the set as whole
        return Path(found).parent

    @property
    def pinned_name(self) -> str:
        """A name that always means these files, if the hub has them."""
        return f"{self._repository}@{self.folder.name}" if self._repository else self.name

    def load_weights(self, loader: Any, **options: object) -> Any:
        """The library fills in missing weights at random, and its errors do not say which file is damaged."""
        _check_text(self.folder / "config.json")
        try:
            network, report = self._load(loader, output_loading_info=True, ignore_mismatched_sizes=True, **options)
        except Exception:
            for path in sorted((*self.folder.glob("*.safetensors"), *self.folder.glob("pytorch_model*.bin"))):
                _check_weights(path)
            raise
        if unfit := sorted(report["missing_keys"]) + sorted(key for key, *_ in report["mismatched_keys"]):
            raise UserError(f"{self.folder / 'config.json'}: the weights have no {unfit[0]} of the shape that it gives")
        # Weights that need no conversion are left mapped, and would change or vanish when the file is written over.
        # The library's `disable_mmap` does not cover `.bin` files.
        for weights in (*network.parameters(), *network.buffers()):
            weights.data = weights.data.clone()
        return network

    def fetch_weights(self) -> None:
        """Puts the weights in the folder, for another program to load."""
        if self._repository and not self.weight_files():
            snapshot_download(self._repository, revision=self.folder.name, allow_patterns=_WEIGHTS)
        self.check_weights()

    def check_weights(self) -> None:
        if not (paths := self.weight_files()):
            raise UserError(f"{self.folder}: some of the model's weights are missing")
        for path in paths:
            _check_weights(path)

    def weight_files(self) -> list[Path]:
        """The first whole set of them, if there is one."""
        indexes = (json.loads(path.read_text("utf-8")) for path in self.folder.glob("*.index.json"))
        sets = [{self.folder / "model.safetensors"}, {self.folder / "pytorch_model.bin"}]
        sets += [{self.folder / name for name in index.get("weight_map", {}).values()} for index in indexes]
        whole = [each for each in sets if all(path.exists() for path in each)]
        return sorted(whole[0]) if whole else []

    def _load(self, loader: Any, **options: object) -> Any:
        try:
            return loader.from_pretrained(self.folder, **options)
        except OSError:
            if not self._repository:
                raise
        return loader.from_pretrained(self._repository, revision=self.folder.name, **options)


def _check_text(path: Path) -> None:
    read_text(path, _MOST_CHARS)
    try:
        if path.suffix == ".json" and not isinstance(json.loads(path.read_text("utf-8")), dict):
            raise UserError(f"{path}: must be a JSON object")
    except (ValueError, RecursionError) as error:
        raise UserError(f"{path}: not valid JSON: {error}") from None


def _check_weights(path: Path) -> None:
    with path.open("rb") as file:
        if file.read(len(LFS_POINTER)) == LFS_POINTER.encode():
            raise UserError(f"{path}: {NOT_FETCHED}") from None
    if path.suffix == ".bin":
        if not is_zipfile(path):
            raise UserError(f"{path}: the weights are cut short or damaged") from None
        return
    try:
        safe_open(path, "numpy")
    except SafetensorError as error:
        raise UserError(f"{path}: the weights are cut short or damaged: {error}") from None
