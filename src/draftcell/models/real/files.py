"""Finds a model's files. The hub is asked only for what the cache lacks, so a restart needs no outside service."""

from pathlib import Path
from typing import Any

from huggingface_hub import hf_hub_download, snapshot_download, try_to_load_from_cache

_TOKENIZER = "tokenizer.json"
_SETTINGS = ["*config.json", "special_tokens_map.json", "added_tokens.json", "*.jinja"]


class ModelFiles:
    """A folder, or one commit of a hub model. `NAME@REVISION` picks the commit; `NAME` keeps the one first fetched."""

    def __init__(self, name: str) -> None:
        self.name = name
        self._repository = ""
        if Path(name).is_dir():
            self.folder = Path(name)
            return
        self._repository, _, revision = name.partition("@")
        found = try_to_load_from_cache(self._repository, _TOKENIZER, revision=revision or None)
        if not isinstance(found, str):
            config = hf_hub_download(self._repository, "config.json", revision=revision or None)
            commit = Path(config).parent.name
            snapshot_download(self._repository, revision=commit, allow_patterns=_SETTINGS)
            found = hf_hub_download(self._repository, _TOKENIZER, revision=commit)  # last, so it marks the set as whole
        self.folder = Path(found).parent

    @property
    def pinned_name(self) -> str:
        """A name that always means these files, if the hub has them."""
        return f"{self._repository}@{self.folder.name}" if self._repository else self.name

    def load_weights(self, loader: Any, **options: object) -> Any:
        try:
            return loader.from_pretrained(self.folder, **options)
        except OSError:
            if not self._repository:
                raise
        return loader.from_pretrained(self._repository, revision=self.folder.name, **options)
