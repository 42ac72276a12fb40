"""Train the text model: `make text-model`. journal/text-compression.md explains the constants.

Interpolated Kneser-Ney over weighted corpora, pruned by relative entropy to a size limit.
"""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from cellmesh.protocol.text import codec
from cellmesh.protocol.text.model import (
    BOUNDARY_SYMBOL,
    CASE_CONTEXT_COUNT,
    FOLDING_TABLE,
    WEIGHTS,
    CaseHistory,
    ModelTables,
    is_letter,
)
from tools.text_model import corpora

MAX_CONTEXT_LENGTH = 5
MAX_TABLE_SIZE_BYTES = 590_000
DISCOUNT = 0.75
NODE_SIZE_BYTES = 4
ENTRY_SIZE_BYTES = 2
FIELD_WEIGHT = 40.0
DIALOGUE_WEIGHT = 2.0
WORDNET_WEIGHT = 1.0
FOREIGN_WEIGHT = 0.5
SYMBOLS = sorted(set(FOLDING_TABLE))

Corpus = tuple[Sequence[str], float]  # Texts and the weight of one occurrence.
Distributions = dict[bytes, dict[int, float]]  # Context -> symbol -> probability.


def fold_text(text: str) -> bytes:
    boundary = bytes([BOUNDARY_SYMBOL])
    return boundary + text.encode().translate(FOLDING_TABLE) + boundary


def count_ngrams(texts: Iterable[str]) -> tuple[Counter[bytes], Counter[bytes]]:
    """Return the occurrence counts and the Kneser-Ney counts of all n-grams."""
    occurrences = Counter(
        symbols[start:end]
        for symbols in map(fold_text, texts)
        for end in range(2, len(symbols) + 1)
        for start in range(max(0, end - MAX_CONTEXT_LENGTH - 1), end)
    )
    continuations = Counter(ngram[1:] for ngram in occurrences if len(ngram) > 1)
    # An n-gram that is never extended to the left keeps its occurrence count.
    return occurrences, Counter(
        {ngram: continuations.get(ngram, count) for ngram, count in occurrences.items()}
    )


def estimate_distributions(corpus_list: Sequence[Corpus]) -> tuple[Distributions, Counter[bytes]]:
    """Return the probability of each seen n-gram, and the weighted frequency of each context."""
    masses: Distributions = defaultdict(lambda: defaultdict(float))
    backoff_masses: Counter[bytes] = Counter()
    frequencies: Counter[bytes] = Counter()
    for texts, weight in corpus_list:
        occurrences, counts = count_ngrams(texts)
        for ngram, count in counts.items():
            context = ngram[:-1]
            masses[context][ngram[-1]] += weight * (count - DISCOUNT)
            backoff_masses[context] += weight * DISCOUNT
            frequencies[context] += weight * (occurrences[ngram] - DISCOUNT)
    masses[b""] = {symbol: masses[b""][symbol] for symbol in SYMBOLS}
    uniform = dict.fromkeys(SYMBOLS, 1 / len(SYMBOLS))
    distributions: Distributions = {}
    for context in sorted(masses, key=len):
        lower = distributions[context[1:]] if context else uniform
        backoff_mass = backoff_masses[context]
        total_mass = sum(masses[context].values()) + backoff_mass
        distributions[context] = {
            symbol: (mass + backoff_mass * lower[symbol]) / total_mass
            for symbol, mass in masses[context].items()
        }
    return distributions, frequencies


def prune_distributions(distributions: Distributions, frequencies: Counter[bytes]) -> Distributions:
    """Keep the entries that save the most bits, and every suffix of their contexts."""
    ranking = []
    for context, distribution in distributions.items():
        for symbol, probability in distribution.items() if context else ():
            lower = distributions[context[1:]][symbol]
            divergence = probability * math.log(probability / lower)
            divergence += (1 - probability) * math.log((1 - probability) / (1 - lower))
            ranking.append((-frequencies[context] * divergence, context, symbol))
    kept = {b"": distributions[b""]}
    size_bytes = NODE_SIZE_BYTES + ENTRY_SIZE_BYTES * len(SYMBOLS)
    for _, context, symbol in sorted(ranking):
        suffix = context
        while suffix not in kept:
            kept[suffix] = {}
            size_bytes += NODE_SIZE_BYTES
            suffix = suffix[1:]
        kept[context][symbol] = distributions[context][symbol]
        size_bytes += ENTRY_SIZE_BYTES
        if size_bytes >= MAX_TABLE_SIZE_BYTES:
            break
    return kept


def quantize_weights(weights: Sequence[float]) -> list[int]:
    """Return the nearest non-zero weight codes, with the largest weight at the highest code."""
    scale = WEIGHTS[-1] / max(weights)
    half_step = 2 ** (1 / 32)
    return [max(1, bisect_left(WEIGHTS, weight * scale / half_step)) for weight in weights]


def estimate_case_codes(texts: Sequence[str]) -> bytes:
    counts = [[0.5, 0.5] for _ in range(CASE_CONTEXT_COUNT)]
    for text in texts:
        for styled_text, weight in ((text, 1), (text.lower(), 0.4), (text.upper(), 0.04)):
            history = bytearray([BOUNDARY_SYMBOL])
            cases = CaseHistory()
            for byte in styled_text.encode():
                symbol = FOLDING_TABLE[byte]
                if is_letter(symbol):
                    counts[cases.compute_context(history, symbol)][byte != symbol] += weight
                    cases.append_case(byte != symbol)
                history.append(symbol)
    return bytes(code for pair in counts for code in quantize_weights(pair))


def build_tables(distributions: Distributions, case_codes: bytes) -> ModelTables:
    contexts = sorted(distributions, key=lambda context: (len(context), context[::-1]))
    child_counts = Counter(context[1:] for context in contexts[1:])
    entry_symbols, entry_codes, escape_codes = bytearray(), bytearray(), bytearray()
    for context in contexts:
        entries = dict(sorted(distributions[context].items()))
        *codes, escape_code = quantize_weights([*entries.values(), 1 - sum(entries.values())])
        entry_symbols.extend(entries)
        entry_codes.extend(codes)
        escape_codes.append(escape_code if context else 0)
    return ModelTables(
        version=codec.MODEL_VERSION,
        edge_symbols=bytes(context[0] if context else 0 for context in contexts),
        child_counts=bytes(child_counts[context] for context in contexts),
        entry_counts=bytes(len(distributions[context]) for context in contexts),
        escape_codes=bytes(escape_codes),
        entry_symbols=bytes(entry_symbols),
        entry_codes=bytes(entry_codes),
        case_codes=case_codes,
    )


def train_model(field_messages: Sequence[str]) -> ModelTables:
    # People often omit the final full stop, so every second field message loses it.
    unpunctuated = [
        text.removesuffix(".") if index % 2 else text for index, text in enumerate(field_messages)
    ]
    distributions, frequencies = estimate_distributions(
        [
            (unpunctuated, FIELD_WEIGHT),
            (corpora.read_dialogues(is_english=True), DIALOGUE_WEIGHT),
            (corpora.read_wordnet_examples(), WORDNET_WEIGHT),
            (corpora.read_dialogues(is_english=False), FOREIGN_WEIGHT),
            (corpora.read_translations(), FOREIGN_WEIGHT),
        ]
    )
    return build_tables(
        prune_distributions(distributions, frequencies), estimate_case_codes(field_messages)
    )


if __name__ == "__main__":
    model_path = Path(codec.__file__).with_name(codec.MODEL_FILE_NAME)
    model_path.write_bytes(msgspec.msgpack.encode(train_model(corpora.read_field_messages())))
