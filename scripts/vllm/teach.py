"""teach.py FOLDER: fetches SmolLM2-135M-Instruct, and tunes it until it gives the answers in lessons.json.

A test can then tell what the model means to write, and so whether a server has let it. The tuned model reasons and
calls tools in the forms that vLLM's qwen3 and hermes parsers read.
"""

import json
import shutil
import sys
from dataclasses import dataclass
from pathlib import Path
from urllib.request import urlopen

import torch
from huggingface_hub import hf_hub_url
from transformers import AutoModelForCausalLM, AutoTokenizer, PreTrainedModel, PreTrainedTokenizerBase

HERE = Path(__file__).parent
MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
FILES = ["config.json", "generation_config.json", "tokenizer.json", "tokenizer_config.json", "model.safetensors"]

# Each mark takes over an unused token, and starts from a word's row of weights.
MARKS = {
    "<think>": ("<repo_name>", " ponder"),
    "</think>": ("<reponame>", " Therefore"),
    "<tool_call>": ("<file_sep>", " invoke"),
    "</tool_call>": ("<filename>", " finished"),
}

# Training ends once each token of each lesson is this likely, so that no processor's rounding changes an answer.
SURE = 0.9
MAX_STEPS = 200


@dataclass
class Lesson:
    tokens: list[int]
    answer_at: int


def add_marks(folder: Path) -> None:
    """The marks of calls stay special tokens, which a server hides and forbids unless it is asked not to."""
    for path in folder.glob("tokenizer*.json"):
        text = path.read_text()
        for mark, (unused, _) in MARKS.items():
            text = text.replace(f'"{unused}"', f'"{mark}"')
        data = json.loads(text)
        for token in data.get("added_tokens") or data["added_tokens_decoder"].values():
            token["special"] &= "think>" not in token["content"]
        if "chat_template" in data:
            data["chat_template"] = (HERE / "template.jinja").read_text()
            data["additional_special_tokens"] = []
        path.write_text(json.dumps(data))


def read_lessons(tokenizer: PreTrainedTokenizerBase) -> list[Lesson]:
    book = json.loads((HERE / "lessons.json").read_text())
    lessons = []
    for lesson in book["lessons"]:
        prompt = tokenizer.apply_chat_template(
            lesson["messages"],
            tools=[book["tools"][name] for name in lesson.get("tools", [])],
            enable_thinking=lesson["answer"].startswith("<think>"),
            add_generation_prompt=True,
            tokenize=False,
        )
        asked = tokenizer.encode(prompt)
        lessons.append(Lesson(asked + tokenizer.encode(lesson["answer"] + "<|im_end|>"), len(asked)))
    return lessons


def surprise(model: PreTrainedModel, lessons: list[Lesson]) -> torch.Tensor:
    """Returns the loss at each token of the answers. The lessons run as one row, in which none sees another."""
    tokens = torch.tensor([token for lesson in lessons for token in lesson.tokens])
    places = torch.cat([torch.arange(len(lesson.tokens)) for lesson in lessons])
    answers = torch.cat([torch.arange(len(lesson.tokens)) >= lesson.answer_at for lesson in lessons])
    states = model.model(tokens[None], position_ids=places[None], use_cache=False).last_hidden_state[0]
    return torch.nn.functional.cross_entropy(model.lm_head(states[answers.roll(-1)]), tokens[answers], reduction="none")


def main(folder: Path) -> None:
    folder.mkdir()
    for name in FILES:
        with urlopen(hf_hub_url(MODEL, name), timeout=300) as download, (folder / name).open("wb") as file:
            shutil.copyfileobj(download, file)
    add_marks(folder)
    tokenizer = AutoTokenizer.from_pretrained(folder)
    model = AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    torch.manual_seed(1)
    torch.set_num_threads(4)  # More would mostly wait for each other on a busy machine.
    with torch.no_grad():
        rows = model.get_input_embeddings().weight
        for mark, (_, word) in MARKS.items():
            rows[tokenizer.encode(mark)[0]] = rows[tokenizer.encode(word)[0]] + torch.randn(rows.shape[1]) * rows.std()
    lessons = read_lessons(tokenizer)
    optimizer = torch.optim.AdamW(model.parameters(), fused=True)
    for step in range(MAX_STEPS):
        losses = surprise(model, lessons)
        if torch.exp(-losses.max()) >= SURE:
            print(f"The model knows its lessons after {step} steps.")
            model.save_pretrained(folder)
            return
        optimizer.param_groups[0]["lr"] = 3e-4 * min((step + 1) / 3, 1)
        losses.mean().backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1)
        optimizer.step()
        optimizer.zero_grad()
    sys.exit(f"The model does not know its lessons after {MAX_STEPS} steps.")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
