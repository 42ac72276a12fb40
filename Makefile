PYTHON ?= python3
VENV := .venv
BIN := $(VENV)/bin

.PHONY: run test test-slow lint

run: $(VENV)/runtime-installed
	$(BIN)/cellmesh run

test: $(VENV)/dev-installed
	$(BIN)/pytest -q -n auto -m "not slow"

test-slow: $(VENV)/dev-installed
	$(BIN)/pytest -q -n auto -m slow

lint: $(VENV)/dev-installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/lint-imports
	$(BIN)/mypy

.PHONY: check-docs
check-docs: $(VENV)/dev-installed
	$(BIN)/python -m tools.check_docs

$(BIN)/python:
	$(PYTHON) -m venv $(VENV)

$(VENV)/runtime-installed: pyproject.toml | $(BIN)/python
	$(BIN)/pip install -q -e .
	touch $@

$(VENV)/dev-installed: pyproject.toml | $(BIN)/python
	$(BIN)/pip install -q -e ".[dev]"
	touch $@

# Rebuilds the text model. It reads WordNet from Debian's wordnet-base.
.PHONY: text-model
text-model: $(VENV)/runtime-installed
	$(BIN)/pip install -q --no-deps chatterbot-corpus==1.3.3 Django==5.2.20 PyYAML
	$(BIN)/python -m tools.text_model.train

.PHONY: soak
soak: $(VENV)/runtime-installed
	$(BIN)/cellmesh soak --seeds 10000

# How many seeds the fault search needs to find each of the deliberate protocol defects.
.PHONY: planted-bugs
planted-bugs: $(VENV)/runtime-installed
	$(BIN)/python -m tools.planted_bugs.search

# For example: make audit SCENARIO=millbrook AUDIT_OPTIONS="--seed 2"
.PHONY: audit
audit: $(VENV)/runtime-installed
	$(BIN)/python -m audit $(SCENARIO) $(AUDIT_OPTIONS)

.PHONY: gate
gate: $(VENV)/dev-installed
	$(BIN)/python benchmarks/millbrook_gate.py
