"""Measure text compression on text that the model was not trained on.

Reads the bundled scenarios, and Debian's fortunes, fortunes-de, -es, -ru and -zh if installed.
"""

import random
import re
import time
import zlib
from pathlib import Path

from cellmesh.protocol.text import compress_text, decompress_text
from cellmesh.scenario.bundled import list_bundled_names
from cellmesh.scenario.loading import load_scenario

FORTUNE_DIRECTORY = Path("/usr/share/games/fortunes")
FORTUNE_PATTERNS = {
    "English": "wisdom.u8",
    "German": "de/zitate.u8",
    "Spanish": "es/*.u8",
    "Russian": "ru/*.u8",
    "Chinese": "chinese.u8",
}
MAX_TEXT_COUNT = 500


def read_fortunes(pattern: str) -> list[str]:
    """Return a sample of the fortunes of 20 to 160 bytes, without colours and attributions."""
    fortunes = (
        " ".join(re.split(r"\n\s*--", re.sub(r"\x1b\[[0-9;]*m", "", fortune))[0].split())
        for path in sorted(FORTUNE_DIRECTORY.glob(pattern))
        for fortune in path.read_text(encoding="utf-8").split("\n%\n")
    )
    texts = sorted({text for text in fortunes if 20 <= len(text.encode()) <= 160})
    return random.Random(1).sample(texts, min(len(texts), MAX_TEXT_COUNT))


def print_measurement(label: str, texts: list[str]) -> None:
    compress_text.cache_clear()
    decompress_text.cache_clear()
    start_s = time.process_time()
    codes = [compress_text(text) for text in texts]
    middle_s = time.process_time()
    decoded = [decompress_text(code) for code in codes]
    end_s = time.process_time()
    assert decoded == texts
    count, code_bytes = len(texts), sum(map(len, codes))
    deflate_bytes = sum(len(zlib.compress(text.encode(), 9, wbits=-15)) for text in texts)
    print(
        f"{label:18} texts={count:4} utf8_bytes={len(''.join(texts).encode()) / count:5.1f} "
        f"deflate_bytes={deflate_bytes / count:5.1f} code_bytes={code_bytes / count:5.1f} "
        f"bits_per_character={8 * code_bytes / sum(map(len, texts)):5.2f} "
        f"encode_ms={(middle_s - start_s) * 1000 / count:.2f} "
        f"decode_ms={(end_s - middle_s) * 1000 / count:.2f}"
    )


if __name__ == "__main__":
    scenarios = map(load_scenario, list_bundled_names())
    print_measurement(
        "bundled scenarios",
        sorted({message.text for scenario in scenarios for message in scenario.messages}),
    )
    for language, pattern in FORTUNE_PATTERNS.items():
        if texts := read_fortunes(pattern):
            print_measurement(f"{language} fortunes", texts)
