"""fetch.py FOLDER fetches the smallest Whisper, which the test of transcriptions serves."""

import shutil
import sys
from pathlib import Path
from urllib.request import urlopen

from huggingface_hub import hf_hub_url

FILES = """config.json generation_config.json preprocessor_config.json model.safetensors
    tokenizer.json tokenizer_config.json"""

folder = Path(sys.argv[1])
folder.mkdir(exist_ok=True)
for name in FILES.split():
    with urlopen(hf_hub_url("openai/whisper-tiny", name), timeout=300) as download, (folder / name).open("wb") as file:
        shutil.copyfileobj(download, file)
