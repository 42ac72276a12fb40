"""The training texts. None comes from a scenario. The model's NOTICE file credits each source."""

import gettext
import re
from importlib import resources
from pathlib import Path

import yaml

WORDNET_DIRECTORY = Path("/usr/share/wordnet")
FIELD_MESSAGES_PATH = Path(__file__).with_name("field_messages.txt")
TRANSLATION_LOCALES = "ar de el es fr he hi it ja ko nl pl pt_BR ru sv th tr uk vi zh_Hans"
OFF_TOPIC_DIALOGUE_FILES = {"coding.yml", "tech_support.yml"}


def read_field_messages() -> list[str]:
    """Return model-written radio and field-crew messages."""
    return FIELD_MESSAGES_PATH.read_text(encoding="utf-8").splitlines()


def read_wordnet_examples() -> list[str]:
    return sorted(
        {
            example
            for path in WORDNET_DIRECTORY.glob("data.*")
            for example in re.findall(r'"([^"\n]{8,})"', path.read_text(encoding="utf-8"))
        }
    )


def read_dialogues(*, is_english: bool) -> list[str]:
    root = Path(str(resources.files("chatterbot_corpus"))) / "data"
    return sorted(
        {
            line.strip()
            for path in root.glob("*/*.yml")
            if (path.parent.name == "english") == is_english
            and path.name not in OFF_TOPIC_DIALOGUE_FILES
            for dialogue in yaml.load(path.read_bytes(), yaml.BaseLoader)["conversations"]
            if isinstance(dialogue, list)
            for line in dialogue
            if isinstance(line, str)
        }
    )


def read_translations() -> list[str]:
    """Return Django's interface strings, without their placeholders and markup."""
    root = Path(str(resources.files("django")))
    texts = set()
    for locale in TRANSLATION_LOCALES.split():
        for path in root.glob(f"**/locale/{locale}/LC_MESSAGES/django.mo"):
            with path.open("rb") as file:
                catalog = gettext.GNUTranslations(file)._catalog
            texts |= {
                " ".join(re.sub(r"%(\(\w+\))?\w|\{\w*\}|<[^>]*>", "", text).split())
                for key, text in catalog.items()
                if key
            }
    return sorted(texts)
