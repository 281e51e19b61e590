"""`draftcell export-drafter`"""

from pathlib import Path

from draftcell.models.load import export_model


def export_drafter(model: str, out: Path, /) -> None:
    """Write a small model as a drafter for the JavaScript client, in ONNX with 8-bit weights.

    Publish the file as "drafter.onnx" under `[publish]` in the fleet file.

    Example: `draftcell export-drafter HuggingFaceTB/SmolLM2-135M-Instruct drafter.onnx`

    Parameters
    ----------
    model
        A Llama, Mistral or Qwen2 with the tokenizer of the cell's model.
    out
        The file to write.
    """
    print(f"wrote {out.write_bytes(export_model(model)) / 1e6:.1f} MB to {out}")
